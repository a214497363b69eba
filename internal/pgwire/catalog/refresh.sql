-- Fills the catalog from given.types, given.relations and given.columns.
DELETE FROM pg.pg_type;
DELETE FROM pg.pg_namespace;
DELETE FROM pg.pg_class;
DELETE FROM pg.pg_attribute;
DELETE FROM pg.pg_description;
DELETE FROM given.owners;
DELETE FROM given.entries;

INSERT INTO pg.pg_type (oid, typname, typlen, typcategory, typelem, typarray, typinput, typoutput, typreceive, typsend)
    SELECT oid, name, size, category, element, array_oid, stem || 'in', stem || 'out', stem || 'recv', stem || 'send' FROM (
        SELECT oid, name, size, category, 0 AS element, ArrayOID AS array_oid,
            name || if(category IN ('D', 'T') OR name IN ('numeric', 'uuid', 'json', 'jsonb'), '_', '') AS stem FROM given.types
        UNION ALL SELECT ArrayOID, '_' || name, -1, 'A', oid, 0, 'array_' FROM given.types);

INSERT INTO pg.pg_namespace (oid, nspname)
    SELECT CASE name WHEN 'pg_catalog' THEN 11 WHEN 'public' THEN 2200 ELSE 13000 + row_number() OVER (ORDER BY name) END, name
    FROM (SELECT "Schema" AS name FROM given.relations UNION SELECT 'public');
INSERT INTO given.owners
    SELECT if(name = 'braid', 10, 40000 + row_number() OVER (ORDER BY name)), name
    FROM (SELECT owner AS name FROM given.relations WHERE owner <> '' UNION SELECT 'braid');
INSERT INTO pg.pg_class (oid, relname, relnamespace, relowner, relam, relpages, reltuples, relkind, relnatts)
    SELECT r.oid, r.name, n.oid, coalesce(o.oid, 10), if(kind = 'r', 2, 0), least(bytes // 8192, 2147483647), "Rows", kind, "Columns"
    FROM given.relations r JOIN pg.pg_namespace n ON n.nspname = r."Schema" LEFT JOIN given.owners o ON o.name = r.owner ORDER BY r."Schema", r.name;
INSERT INTO pg.pg_attribute (attrelid, attname, atttypid, attlen, attnum, attndims, atttypmod)
    SELECT relation, name, c."Type", typlen, number, (typelem <> 0)::INTEGER, modifier
    FROM given.columns c JOIN pg.pg_type t ON t.oid = c."Type" ORDER BY relation, number;
INSERT INTO pg.pg_description
    SELECT id, (SELECT oid FROM pg.pg_class WHERE relname = 'pg_class' AND relnamespace = 11), number, comment
    FROM (SELECT oid AS id, 0 AS number, comment FROM given.relations UNION ALL SELECT relation, number, comment FROM given.columns) WHERE comment <> '';

-- A name in pg_catalog or public needs no schema, and one in pg_catalog hides one in public.
INSERT INTO given.entries
    WITH classes AS (SELECT oid, relnamespace, if(nspname IN ('pg_catalog', 'public'), '', nspname || '.') AS prefix, relname FROM given.classes),
    types AS (SELECT oid, name, SQLName AS spelled FROM given.types UNION ALL SELECT ArrayOID, name || '[]', SQLName || '[]' FROM given.types)
    SELECT 'class_oids', lower(prefix || relname) AS key, arg_min(oid, relnamespace)::VARCHAR AS value FROM classes GROUP BY key
    UNION ALL SELECT 'class_names', oid::VARCHAR, prefix || pg.quote_ident(relname) FROM classes
    UNION ALL SELECT DISTINCT 'type_oids', unnest([name, replace(spelled, '"', '')]), oid::VARCHAR FROM types
    UNION ALL SELECT 'type_names', oid::VARCHAR, spelled FROM types
    UNION ALL SELECT 'schema_oids', nspname, oid::VARCHAR FROM pg.pg_namespace
    UNION ALL SELECT 'schema_names', oid::VARCHAR, nspname FROM pg.pg_namespace
    UNION ALL SELECT 'owner_names', oid::VARCHAR, name FROM given.owners
    UNION ALL SELECT 'sizes', oid::VARCHAR, bytes::VARCHAR FROM given.relations
    UNION ALL SELECT 'comments', objoid || '.' || objsubid, description FROM pg.pg_description;
