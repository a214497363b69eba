-- Fills the catalog from given.types, given.relations and given.columns.
DELETE FROM pg.pg_type;
DELETE FROM pg.pg_namespace;
DELETE FROM pg.pg_class;
DELETE FROM pg.pg_attribute;
DELETE FROM pg.pg_description;
DELETE FROM given.owners;
DELETE FROM given.macros;
DELETE FROM given.entries;

INSERT INTO pg.pg_type (oid, typname, typlen, typcategory, typelem, typarray, typinput, typoutput, typreceive, typsend)
    SELECT oid, name, size, category, element, array_oid, stem || 'in', stem || 'out', stem || 'recv', stem || 'send' FROM (
        SELECT oid, name, size, category, 0 AS element, ArrayOID AS array_oid,
            name || if(category IN ('D', 'T') OR name IN ('numeric', 'uuid', 'json', 'jsonb'), '_', '') AS stem FROM given.types
        UNION ALL SELECT ArrayOID, '_' || name, -1, 'A', oid, 0, 'array_' FROM given.types);

INSERT INTO given.owners
    SELECT if(name = 'braid', 10, 40000 + row_number() OVER (ORDER BY name)), name
    FROM (SELECT owner AS name FROM given.relations WHERE owner <> '' UNION SELECT 'braid');
INSERT INTO pg.pg_namespace (oid, nspname, nspowner)
    VALUES (11, 'pg_catalog', 10), (2200, 'public', 10), (13000, 'information_schema', 10)
    UNION ALL SELECT r.oid, r."Schema", coalesce(o.oid, 10) FROM given.relations r LEFT JOIN given.owners o ON o.name = r.owner WHERE kind = 'schema';
SET VARIABLE searched = (SELECT list(nspname ORDER BY place)
    FROM (SELECT nspname, list_position(getvariable('search_path'), lower(nspname)) AS place FROM pg.pg_namespace)
    WHERE place IS NOT NULL AND NOT starts_with(nspname, 'pg_temp_'));
SET VARIABLE "temporary" = (SELECT min(oid) FROM pg.pg_namespace
    WHERE starts_with(nspname, 'pg_temp_') AND list_contains(getvariable('search_path'), nspname));
INSERT INTO given.macros SELECT r.oid, r.name, n.oid, o.oid
    FROM given.relations r JOIN pg.pg_namespace n ON n.nspname = r."Schema" JOIN given.owners o ON o.name = r.owner WHERE kind = 'macro';
INSERT INTO pg.pg_class (oid, relname, relnamespace, relowner, relam, relpages, reltuples, relkind, relnatts, relacl, reloptions)
    SELECT r.oid, r.name, n.oid, coalesce(o.oid, 10), if(kind = 'r', 2, 0), least(bytes // 8192, 2147483647), "Rows", kind, "Columns",
        if(closed OR revoked, [], ['=r/braid']), "Options"
    FROM given.relations r JOIN pg.pg_namespace n ON n.nspname = r."Schema" LEFT JOIN given.owners o ON o.name = r.owner
    WHERE kind IN ('r', 'v') ORDER BY r."Schema", r.name;
INSERT INTO pg.pg_attribute (attrelid, attname, atttypid, attlen, attnum, attndims, atttypmod)
    SELECT relation, name, c."Type", typlen, number, (typelem <> 0)::INTEGER, modifier
    FROM given.columns c JOIN pg.pg_type t ON t.oid = c."Type" ORDER BY relation, number;
INSERT INTO pg.pg_description
    SELECT id, (SELECT oid FROM pg.pg_class WHERE relname = 'pg_class' AND relnamespace = 11), number, comment
    FROM (SELECT oid AS id, 0 AS number, comment FROM given.relations UNION ALL SELECT relation, number, comment FROM given.columns) WHERE comment <> '';

-- A relation is visible, and needs no schema, if it is the first of its name on the search path.
INSERT INTO given.entries
    WITH classes AS (SELECT oid, nspname, relname, list_position(getvariable('search_path'), lower(nspname)) AS place,
        coalesce(place = min(place) OVER (PARTITION BY lower(relname)), false) AS visible FROM given.classes),
    types AS (SELECT oid, name, SQLName AS spelled FROM given.types UNION ALL SELECT ArrayOID, name || '[]', SQLName || '[]' FROM given.types)
    SELECT 'class_oids', key, arg_min(oid, nspname = 'public')::VARCHAR FROM (
        SELECT oid, nspname, lower(nspname || '.' || relname) AS key FROM classes UNION ALL SELECT oid, nspname, lower(relname) FROM classes WHERE visible) GROUP BY key
    UNION ALL SELECT 'class_names', oid::VARCHAR, if(visible, '', pg.quote_ident(nspname) || '.') || pg.quote_ident(relname) FROM classes
    UNION ALL SELECT 'visible', oid::VARCHAR, visible::VARCHAR FROM classes
    UNION ALL SELECT 'definitions', oid::VARCHAR, definition FROM given.relations WHERE kind = 'v' AND definition <> ''
    UNION ALL SELECT DISTINCT 'type_oids', unnest([name, 'pg_catalog.' || name, replace(spelled, '"', '')]), oid::VARCHAR FROM types
    UNION ALL SELECT 'type_names', oid::VARCHAR, spelled FROM types
    UNION ALL SELECT 'schema_oids', lower(nspname), oid::VARCHAR FROM pg.pg_namespace
    UNION ALL SELECT 'schema_names', oid::VARCHAR, nspname FROM pg.pg_namespace
    UNION ALL SELECT 'owner_names', oid::VARCHAR, name FROM given.owners
    UNION ALL SELECT 'readable', oid::VARCHAR, '' FROM given.relations WHERE NOT closed
    UNION ALL SELECT 'sizes', oid::VARCHAR, bytes::VARCHAR FROM given.relations
    UNION ALL SELECT 'comments', objoid || '.' || objsubid, description FROM pg.pg_description;
