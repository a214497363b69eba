-- Postgres 15's catalog, as far as clients use it. The schema pg stands for pg_catalog, and info for information_schema.
-- The schema given holds what Go inserts, from which refresh.sql fills the tables that change.
-- An oid is a UINTEGER, and a "char" is a letter. Variables hold the session's user and settings.
CREATE SCHEMA pg;
CREATE SCHEMA info;
CREATE SCHEMA given;
CREATE TYPE letter AS ENUM (SELECT '' UNION ALL SELECT chr(range::INTEGER) FROM range(42, 123) ORDER BY 1);

CREATE MACRO given.types_shape() AS '[{"OID": "UINTEGER", "ArrayOID": "UINTEGER", "Name": "VARCHAR", "SQLName": "VARCHAR", "Category": "VARCHAR", "Size": "SMALLINT"}]';
CREATE MACRO given.relations_shape() AS '[{"OID": "UINTEGER", "Schema": "VARCHAR", "Name": "VARCHAR", "Kind": "VARCHAR", "Owner": "VARCHAR", "Options": ["VARCHAR"],
    "Comment": "VARCHAR", "Definition": "VARCHAR", "Columns": "SMALLINT", "Rows": "BIGINT", "Bytes": "BIGINT", "Closed": "BOOLEAN", "Revoked": "BOOLEAN"}]';
CREATE MACRO given.columns_shape() AS '[{"Relation": "UINTEGER", "Type": "UINTEGER", "Number": "SMALLINT", "Name": "VARCHAR", "Comment": "VARCHAR", "Modifier": "INTEGER"}]';

-- What braid has. The role 10, braid, owns all that is no user's. The schemas 11 and 2200 are pg_catalog and public.

CREATE TABLE pg.pg_namespace (oid UINTEGER, nspname VARCHAR, nspowner UINTEGER DEFAULT 10, nspacl VARCHAR[]);
CREATE TABLE pg.pg_class (oid UINTEGER, relname VARCHAR, relnamespace UINTEGER, reltype UINTEGER DEFAULT 0, reloftype UINTEGER DEFAULT 0,
    relowner UINTEGER, relam UINTEGER, relfilenode UINTEGER DEFAULT 0, reltablespace UINTEGER DEFAULT 0, relpages INTEGER, reltuples FLOAT,
    relallvisible INTEGER DEFAULT 0, reltoastrelid UINTEGER DEFAULT 0, relhasindex BOOLEAN DEFAULT false, relisshared BOOLEAN DEFAULT false,
    relpersistence letter DEFAULT 'p', relkind letter, relnatts SMALLINT, relchecks SMALLINT DEFAULT 0, relhasrules BOOLEAN DEFAULT false,
    relhastriggers BOOLEAN DEFAULT false, relhassubclass BOOLEAN DEFAULT false, relrowsecurity BOOLEAN DEFAULT false,
    relforcerowsecurity BOOLEAN DEFAULT false, relispopulated BOOLEAN DEFAULT true, relreplident letter DEFAULT 'd',
    relispartition BOOLEAN DEFAULT false, relacl VARCHAR[], reloptions VARCHAR[], relpartbound VARCHAR);
CREATE TABLE pg.pg_attribute (attrelid UINTEGER, attname VARCHAR, atttypid UINTEGER, attstattarget INTEGER DEFAULT -1, attlen SMALLINT,
    attnum SMALLINT, attndims INTEGER, atttypmod INTEGER, attstorage letter DEFAULT 'p', attcompression letter DEFAULT '',
    attnotnull BOOLEAN DEFAULT false, atthasdef BOOLEAN DEFAULT false, atthasmissing BOOLEAN DEFAULT false, attidentity letter DEFAULT '',
    attgenerated letter DEFAULT '', attisdropped BOOLEAN DEFAULT false, attislocal BOOLEAN DEFAULT true, attinhcount INTEGER DEFAULT 0,
    attcollation UINTEGER DEFAULT 0, attacl VARCHAR[], attoptions VARCHAR[], attfdwoptions VARCHAR[]);
CREATE TABLE pg.pg_type (oid UINTEGER, typname VARCHAR, typnamespace UINTEGER DEFAULT 11, typowner UINTEGER DEFAULT 10, typlen SMALLINT,
    typtype letter DEFAULT 'b', typcategory letter, typisdefined BOOLEAN DEFAULT true, typdelim letter DEFAULT ',', typrelid UINTEGER DEFAULT 0,
    typelem UINTEGER, typarray UINTEGER, typinput VARCHAR, typoutput VARCHAR, typreceive VARCHAR, typsend VARCHAR, typstorage letter DEFAULT 'p',
    typnotnull BOOLEAN DEFAULT false, typbasetype UINTEGER DEFAULT 0, typtypmod INTEGER DEFAULT -1, typndims INTEGER DEFAULT 0,
    typcollation UINTEGER DEFAULT 0, typdefault VARCHAR, typacl VARCHAR[]);
CREATE TABLE pg.pg_description (objoid UINTEGER, classoid UINTEGER, objsubid INTEGER, description VARCHAR);
CREATE TABLE given.owners (oid UINTEGER, name VARCHAR);
CREATE TABLE given.macros (oid UINTEGER, name VARCHAR, namespace UINTEGER, owner UINTEGER);

CREATE TABLE pg.pg_database AS SELECT 5::UINTEGER AS oid, 'braid' AS datname, 10::UINTEGER AS datdba, 6 AS encoding, 'c'::letter AS datlocprovider,
    false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663::UINTEGER AS dattablespace, 'C' AS datcollate, 'C' AS datctype,
    NULL::VARCHAR AS daticulocale, NULL::VARCHAR[] AS datacl;
CREATE TABLE pg.pg_tablespace AS SELECT 1663::UINTEGER AS oid, 'pg_default' AS spcname, 10::UINTEGER AS spcowner, NULL::VARCHAR[] AS spcacl, NULL::VARCHAR[] AS spcoptions;
CREATE TABLE pg.pg_am AS SELECT 2::UINTEGER AS oid, 'parquet' AS amname, 't'::letter AS amtype;
CREATE TABLE pg.pg_collation AS SELECT 100::UINTEGER AS oid, 'default' AS collname, 11::UINTEGER AS collnamespace, 10::UINTEGER AS collowner;

-- Only an administrator may list the users. These are the session's own and the owners, whom `braid jobs` shows to any reader.
CREATE VIEW pg.pg_roles AS SELECT oid, name AS rolname, false AS rolsuper, true AS rolinherit, false AS rolcreaterole, false AS rolcreatedb,
    oid <> 10 AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit, NULL::TIMESTAMPTZ AS rolvaliduntil, false AS rolbypassrls
    FROM (FROM given.owners UNION ALL SELECT 9::UINTEGER, getvariable('user_name')::VARCHAR WHERE getvariable('user_name') NOT IN (SELECT name FROM given.owners));
CREATE VIEW pg.pg_user AS SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper FROM pg.pg_roles WHERE rolcanlogin;
CREATE VIEW pg.pg_settings AS SELECT entry.key AS name, entry.value AS setting
    FROM (SELECT unnest(map_entries(getvariable('settings')::MAP(VARCHAR, VARCHAR))) AS entry);
CREATE VIEW pg.pg_timezone_names AS SELECT name, abbrev, utc_offset, is_dst FROM pg_timezone_names();
-- DuckDB's functions and users' macros, by name only.
CREATE VIEW pg.pg_proc AS SELECT (20000 + row_number() OVER (ORDER BY function_name))::UINTEGER AS oid, function_name AS proname,
    11::UINTEGER AS pronamespace, 10::UINTEGER AS proowner, if(bool_or(function_type = 'aggregate'), 'a', 'f')::letter AS prokind,
    25::UINTEGER AS prorettype, NULL::UINTEGER[] AS proargtypes, NULL::UINTEGER[] AS proallargtypes, NULL::letter[] AS proargmodes, NULL::VARCHAR[] AS proargnames
    FROM duckdb_functions() WHERE internal AND function_type IN ('scalar', 'aggregate', 'macro') GROUP BY function_name
    UNION ALL SELECT oid, name, namespace, owner, 'f'::letter, 25::UINTEGER, NULL, NULL, NULL, NULL FROM given.macros;

-- What braid has none of.

CREATE TABLE pg.pg_attrdef (oid UINTEGER, adrelid UINTEGER, adnum SMALLINT, adbin VARCHAR);
CREATE TABLE pg.pg_auth_members (roleid UINTEGER, member UINTEGER, grantor UINTEGER, admin_option BOOLEAN);
CREATE TABLE pg.pg_constraint (oid UINTEGER, conname VARCHAR, connamespace UINTEGER, contype letter, condeferrable BOOLEAN, condeferred BOOLEAN,
    convalidated BOOLEAN, conrelid UINTEGER, contypid UINTEGER, conindid UINTEGER, conparentid UINTEGER, confrelid UINTEGER, confupdtype letter,
    confdeltype letter, confmatchtype letter, conislocal BOOLEAN, conkey SMALLINT[], confkey SMALLINT[], conbin VARCHAR);
CREATE TABLE pg.pg_enum (oid UINTEGER, enumtypid UINTEGER, enumsortorder FLOAT, enumlabel VARCHAR);
CREATE TABLE pg.pg_extension (oid UINTEGER, extname VARCHAR, extowner UINTEGER, extnamespace UINTEGER, extversion VARCHAR);
CREATE TABLE pg.pg_foreign_table (ftrelid UINTEGER, ftserver UINTEGER, ftoptions VARCHAR[]);
CREATE TABLE pg.pg_index (indexrelid UINTEGER, indrelid UINTEGER, indnatts SMALLINT, indnkeyatts SMALLINT, indisunique BOOLEAN,
    indnullsnotdistinct BOOLEAN, indisprimary BOOLEAN, indisexclusion BOOLEAN, indisclustered BOOLEAN, indisvalid BOOLEAN, indisreplident BOOLEAN,
    indkey SMALLINT[], indcollation UINTEGER[], indclass UINTEGER[], indoption SMALLINT[], indexprs VARCHAR, indpred VARCHAR);
CREATE TABLE pg.pg_indexes (schemaname VARCHAR, tablename VARCHAR, indexname VARCHAR, tablespace VARCHAR, indexdef VARCHAR);
CREATE TABLE pg.pg_inherits (inhrelid UINTEGER, inhparent UINTEGER, inhseqno INTEGER, inhdetachpending BOOLEAN);
CREATE TABLE pg.pg_matviews (schemaname VARCHAR, matviewname VARCHAR, matviewowner VARCHAR, ispopulated BOOLEAN, definition VARCHAR);
CREATE TABLE pg.pg_opclass (oid UINTEGER, opcmethod UINTEGER, opcname VARCHAR, opcnamespace UINTEGER, opcintype UINTEGER, opcdefault BOOLEAN);
CREATE TABLE pg.pg_policy (oid UINTEGER, polname VARCHAR, polrelid UINTEGER, polcmd letter, polpermissive BOOLEAN, polroles UINTEGER[], polqual VARCHAR, polwithcheck VARCHAR);
CREATE TABLE pg.pg_publication (oid UINTEGER, pubname VARCHAR, pubowner UINTEGER, puballtables BOOLEAN);
CREATE TABLE pg.pg_publication_namespace (oid UINTEGER, pnpubid UINTEGER, pnnspid UINTEGER);
CREATE TABLE pg.pg_publication_rel (oid UINTEGER, prpubid UINTEGER, prrelid UINTEGER, prqual VARCHAR, prattrs SMALLINT[]);
CREATE TABLE pg.pg_range (rngtypid UINTEGER, rngsubtype UINTEGER, rngmultitypid UINTEGER);
CREATE TABLE pg.pg_sequence (seqrelid UINTEGER, seqtypid UINTEGER, seqstart BIGINT, seqincrement BIGINT, seqmax BIGINT, seqmin BIGINT, seqcache BIGINT, seqcycle BOOLEAN);
CREATE TABLE pg.pg_statistic_ext (oid UINTEGER, stxrelid UINTEGER, stxname VARCHAR, stxnamespace UINTEGER, stxstattarget INTEGER, stxkind letter[]);
CREATE TABLE pg.pg_trigger (oid UINTEGER, tgrelid UINTEGER, tgname VARCHAR, tgfoid UINTEGER, tgenabled letter, tgisinternal BOOLEAN);
CREATE TABLE info.table_constraints (constraint_catalog VARCHAR, constraint_schema VARCHAR, constraint_name VARCHAR,
    table_catalog VARCHAR, table_schema VARCHAR, table_name VARCHAR, constraint_type VARCHAR);
CREATE TABLE info.key_column_usage (constraint_catalog VARCHAR, constraint_schema VARCHAR, constraint_name VARCHAR, table_catalog VARCHAR,
    table_schema VARCHAR, table_name VARCHAR, column_name VARCHAR, ordinal_position INTEGER, position_in_unique_constraint INTEGER);
CREATE TABLE info.referential_constraints (constraint_catalog VARCHAR, constraint_schema VARCHAR, constraint_name VARCHAR,
    unique_constraint_catalog VARCHAR, unique_constraint_schema VARCHAR, unique_constraint_name VARCHAR, update_rule VARCHAR, delete_rule VARCHAR);

-- Braid's own tables, of the jobs that have ended. history.go fills each for the query that reads it.

CREATE TABLE info.jobs (job_id VARCHAR, job_name VARCHAR, table_name VARCHAR, user_name VARCHAR, state VARCHAR, priority INTEGER,
    submitted TIMESTAMPTZ, deadline TIMESTAMPTZ, ended TIMESTAMPTZ, seconds DOUBLE, cpu_seconds DOUBLE, link_bytes BIGINT, egress_cost DOUBLE,
    output_rows BIGINT, output_bytes BIGINT, reason VARCHAR, query VARCHAR);
CREATE TABLE info.job_waits (job_id VARCHAR, cause VARCHAR, site VARCHAR, to_site VARCHAR, input_table VARCHAR, other_job_id VARCHAR,
    began TIMESTAMPTZ, ended TIMESTAMPTZ, seconds DOUBLE);
CREATE TABLE info.job_stages (job_id VARCHAR, title VARCHAR, began TIMESTAMPTZ, mapped TIMESTAMPTZ, ended TIMESTAMPTZ);
CREATE TABLE info.job_links (job_id VARCHAR, from_site VARCHAR, to_site VARCHAR, bytes BIGINT);

-- The session.

CREATE MACRO pg.current_user() AS getvariable('user_name')::VARCHAR;
CREATE MACRO pg.pg_backend_pid() AS getvariable('process')::INTEGER;
CREATE MACRO pg.current_database() AS 'braid';
CREATE MACRO pg.current_schemas(implicit) AS (getvariable('searched')::VARCHAR[])[if(implicit, 1, 2):];
CREATE MACRO pg.current_schema() AS pg.current_schemas(false)[1];
-- These hide DuckDB's own functions, which it calls for such a word if no column has the name.
CREATE TEMP MACRO "current_user"() AS memory.pg.current_user();
CREATE TEMP MACRO "session_user"() AS memory.pg.current_user();
CREATE TEMP MACRO "current_role"() AS memory.pg.current_user();
CREATE TEMP MACRO "user"() AS memory.pg.current_user();
CREATE TEMP MACRO "current_schema"() AS memory.pg.current_schema();
CREATE TEMP MACRO "current_catalog"() AS memory.pg.current_database();
CREATE MACRO given.setting(name) AS list_filter(map_entries(getvariable('settings')::MAP(VARCHAR, VARCHAR)), lambda entry: lower(entry.key) = lower(name))[1].value;
CREATE MACRO pg.current_setting(name, missing_ok := false) AS
    coalesce(given.setting(name), if(missing_ok, NULL, error('unrecognized configuration parameter "' || name || '"')));
CREATE MACRO pg.set_config(name, setting, is_local) AS setting::VARCHAR;
CREATE MACRO pg.version() AS 'PostgreSQL ' || given.setting('server_version') || ' (braid)';
CREATE MACRO pg.pg_is_in_recovery() AS false;
CREATE MACRO pg.pg_my_temp_schema() AS coalesce(getvariable('temporary')::UINTEGER, 0::UINTEGER);
CREATE MACRO pg.pg_advisory_unlock_all() AS ''; -- there is no way to take such a lock
CREATE MACRO pg.pg_encoding_to_char(encoding) AS CASE encoding WHEN 6 THEN 'UTF8' END;
CREATE MACRO pg.pg_get_keywords() AS TABLE SELECT keyword_name AS word, keyword_category AS catdesc FROM duckdb_keywords();

-- Names and numbers. Like Postgres's, the macros take either.

-- The entries' columns have names that no client's query uses, since a macro's argument is read as if it stood in the subquery.
CREATE TABLE given.entries (entry_kind VARCHAR, entry_key VARCHAR, entry_value VARCHAR);
-- The key has a SELECT of its own: in a WHERE, one that holds another lookup makes DuckDB try every pair.
CREATE MACRO given.look(kind, key) AS
    (SELECT entry_value FROM (SELECT key::VARCHAR AS entry_key) JOIN given.entries USING (entry_key) WHERE entry_kind = kind);
CREATE MACRO given.plain(name) AS regexp_replace(lower(replace(replace(name::VARCHAR, '" . "', '.'), '"', '')), '^braid\.|\(.*\)', '', 'g');
CREATE MACRO given.number(kind, name) AS coalesce(TRY_CAST(name AS UINTEGER), given.look(kind, given.plain(name))::UINTEGER);
CREATE MACRO given.need(kind, name, what) AS
    CASE WHEN name IS NOT NULL THEN coalesce(given.number(kind, name), error(what || ' "' || name || '" does not exist')) END;
CREATE MACRO pg.to_regclass(name) AS given.number('class_oids', name);
CREATE MACRO pg.to_regtype(name) AS given.number('type_oids', name);
CREATE MACRO pg.regclass(name) AS given.need('class_oids', name, 'relation');
CREATE MACRO pg.regtype(name) AS given.need('type_oids', name, 'type');
CREATE MACRO pg.regnamespace(name) AS given.need('schema_oids', name, 'schema');
CREATE MACRO given.name_of(kind, id) AS coalesce(given.look(kind, id), if(id = 0, '-', id::VARCHAR));
CREATE MACRO pg.regclass_name(id) AS given.name_of('class_names', id);
CREATE MACRO pg.regtype_name(id) AS given.name_of('type_names', id);
CREATE MACRO pg.regnamespace_name(id) AS given.name_of('schema_names', id);
CREATE MACRO pg.pg_get_userbyid(id) AS if(id = 9, pg.current_user(), given.name_of('owner_names', id));
CREATE MACRO pg.format_type(id, modifier) AS CASE WHEN modifier::INTEGER >= 4 AND id IN (1700, 1231)
    THEN replace(pg.regtype_name(id), 'numeric', format('numeric({},{})', (modifier::INTEGER - 4) >> 16, (modifier::INTEGER - 4) & 65535)) ELSE pg.regtype_name(id) END;
CREATE MACRO pg.quote_ident(name) AS if(regexp_full_match(name, '[a-z_][a-z0-9_]*'), name, '"' || replace(name, '"', '""') || '"');
CREATE MACRO pg.quote_literal(text) AS '''' || replace(text::VARCHAR, '''', '''''') || '''';

-- Relations.

CREATE MACRO pg.pg_table_is_visible(id) AS given.look('visible', id)::BOOLEAN;
CREATE MACRO pg.pg_get_viewdef(name, pretty := false) AS given.look('definitions', pg.regclass(name::VARCHAR));
CREATE MACRO pg.pg_table_size(name) AS given.look('sizes', pg.regclass(name::VARCHAR))::BIGINT;
CREATE MACRO pg.pg_relation_size(name) AS pg.pg_table_size(name);
CREATE MACRO pg.pg_total_relation_size(name) AS pg.pg_table_size(name);
CREATE MACRO pg.pg_database_size(name) AS (SELECT sum(entry_value::BIGINT)::BIGINT FROM given.entries WHERE entry_kind = 'sizes');
CREATE MACRO pg.obj_description(id, catalog := NULL) AS given.look('comments', id || '.0');
CREATE MACRO pg.col_description(id, number) AS given.look('comments', id || '.' || number);
CREATE MACRO pg.shobj_description(id, catalog) AS NULL::VARCHAR;
CREATE MACRO pg.pg_tablespace_location(id) AS '';
CREATE MACRO pg.pg_relation_is_publishable(id) AS false;

-- Whoever can connect may read every table's definition, and nobody may change its rows in SQL.
-- Whether one may create something depends on roles and on the owners of names, which the catalog lacks.

CREATE MACRO given.only_reads(privilege) AS CASE WHEN regexp_matches(privilege, 'select|usage|connect', 'i') THEN true
    WHEN privilege ILIKE '%create%' THEN error('braid''s catalog does not know who may create what; try the statement') ELSE false END;
-- The catalog lists only what the session's user may read, and that user's own relations.
CREATE MACRO given.may_read(name, privilege) AS given.only_reads(privilege) AND given.look('readable', pg.to_regclass(name::VARCHAR)) IS NOT NULL;
CREATE MACRO given.is_self(who, answer) AS CASE WHEN pg.current_user() IN (who::VARCHAR, pg.pg_get_userbyid(TRY_CAST(who AS UINTEGER))) THEN answer
    ELSE error('braid''s catalog knows only the rights of the session''s user; use SHOW GRANTS') END;
CREATE MACRO pg.has_table_privilege(name, privilege) AS given.may_read(name, privilege), (who, name, privilege) AS given.is_self(who, given.may_read(name, privilege));
CREATE MACRO pg.has_any_column_privilege(name, privilege) AS given.may_read(name, privilege), (who, name, privilege) AS given.is_self(who, given.may_read(name, privilege));
CREATE MACRO pg.has_schema_privilege(name, privilege) AS given.only_reads(privilege), (who, name, privilege) AS given.only_reads(privilege);
CREATE MACRO pg.has_database_privilege(name, privilege) AS given.only_reads(privilege), (who, name, privilege) AS given.only_reads(privilege);

-- These define things that braid has none of. For a number that is no such thing, Postgres gives NULL too.

CREATE MACRO pg.pg_get_expr(tree, id, pretty := false) AS tree::VARCHAR;
CREATE MACRO pg.pg_get_constraintdef(id, pretty := false) AS NULL::VARCHAR;
CREATE MACRO pg.pg_get_indexdef(id, number := 0, pretty := false) AS NULL::VARCHAR;
CREATE MACRO pg.pg_get_serial_sequence(name, column_name) AS NULL::VARCHAR;
CREATE MACRO pg.pg_get_statisticsobjdef_columns(id) AS NULL::VARCHAR;
CREATE MACRO pg.pg_get_function_result(id) AS NULL::VARCHAR;
CREATE MACRO pg.pg_get_function_arguments(id) AS NULL::VARCHAR;

-- Arrays.

CREATE MACRO pg.array_lower(items, dimension) AS if(len(items) > 0 AND dimension = 1, 1, NULL);
CREATE MACRO pg.array_upper(items, dimension) AS if(len(items) > 0 AND dimension = 1, len(items)::INTEGER, NULL);
CREATE MACRO pg._pg_expandarray(items) AS unnest(list_transform(items, lambda item, place: {'x': item, 'n': place::INTEGER}));

-- Views over all that.

CREATE VIEW given.classes AS SELECT c.*, n.nspname FROM pg.pg_class c JOIN pg.pg_namespace n ON n.oid = c.relnamespace;
CREATE VIEW pg.pg_tables AS SELECT nspname AS schemaname, relname AS tablename, pg.pg_get_userbyid(relowner) AS tableowner, NULL::VARCHAR AS tablespace,
    relhasindex AS hasindexes, relhasrules AS hasrules, relhastriggers AS hastriggers, relrowsecurity AS rowsecurity FROM given.classes WHERE relkind = 'r';
CREATE VIEW pg.pg_views AS SELECT nspname AS schemaname, relname AS viewname, pg.pg_get_userbyid(relowner) AS viewowner, pg.pg_get_viewdef(oid) AS definition
    FROM given.classes WHERE relkind = 'v';
CREATE VIEW info.schemata AS SELECT 'braid' AS catalog_name, nspname AS schema_name, pg.pg_get_userbyid(nspowner) AS schema_owner FROM pg.pg_namespace;
CREATE VIEW info.tables AS SELECT 'braid' AS table_catalog, nspname AS table_schema, relname AS table_name,
    CASE WHEN relkind = 'v' THEN 'VIEW' WHEN starts_with(nspname, 'pg_temp_') THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END AS table_type,
    'NO' AS is_insertable_into, 'NO' AS is_typed FROM given.classes;
CREATE VIEW info.views AS SELECT 'braid' AS table_catalog, schemaname AS table_schema, viewname AS table_name, definition AS view_definition FROM pg.pg_views;
CREATE VIEW info.columns AS SELECT 'braid' AS table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
    attnum::INTEGER AS ordinal_position, NULL::VARCHAR AS column_default, 'YES' AS is_nullable, if(attndims > 0, 'ARRAY', pg.regtype_name(atttypid)) AS data_type,
    NULL::INTEGER AS character_maximum_length, NULL::INTEGER AS character_octet_length,
    CASE typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
        WHEN 'numeric' THEN (nullif(atttypmod, -1) - 4) >> 16 END AS numeric_precision,
    CASE WHEN typname = 'numeric' THEN 10 WHEN typcategory = 'N' THEN 2 END AS numeric_precision_radix,
    CASE WHEN typname = 'numeric' THEN (nullif(atttypmod, -1) - 4) & 65535 WHEN typname IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
    CASE WHEN typname = 'date' THEN 0 WHEN typcategory IN ('D', 'T') THEN 6 END AS datetime_precision, NULL::VARCHAR AS collation_name,
    'braid' AS udt_catalog, 'pg_catalog' AS udt_schema, typname AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated, 'NO' AS is_updatable
    FROM given.classes c JOIN pg.pg_attribute a ON a.attrelid = c.oid JOIN pg.pg_type t ON t.oid = a.atttypid;
