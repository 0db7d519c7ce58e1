-- The part of PostgreSQL 15's pg_catalog that clients use to browse tables. It reads the functions of
-- catalog_functions.cpp. CREATE TABLE defines a catalog that has no rows.

CREATE VIEW pg_namespace AS
SELECT schema_oid AS oid, schema_name AS nspname, 10::OID AS nspowner, NULL::TEXT[] AS nspacl
FROM (FROM gateway_schemas() UNION ALL VALUES (11, 'pg_catalog'), (13000, 'information_schema'));

CREATE VIEW pg_class AS
SELECT relation_oid AS oid, relation_name AS relname, schema_oid AS relnamespace, 0::OID AS reltype, 0::OID AS reloftype,
    10::OID AS relowner, 0::OID AS relam, 0::OID AS relfilenode, 0::OID AS reltablespace, 0 AS relpages,
    row_count::REAL AS reltuples, 0 AS relallvisible, 0::OID AS reltoastrelid, false AS relhasindex, false AS relisshared,
    if(schema_name = 'temp', 't', 'p') AS relpersistence, if(view_sql IS NULL, 'r', 'v') AS relkind,
    0::SMALLINT AS relchecks, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
    false AS relrowsecurity, false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident,
    false AS relispartition, NULL::TEXT[] AS relacl, NULL::TEXT[] AS reloptions, NULL::TEXT AS relpartbound
FROM gateway_relations() JOIN gateway_schemas() USING (schema_name);

CREATE VIEW pg_attribute AS
SELECT relation_oid AS attrelid, column_name AS attname, type_oid AS atttypid, -1 AS attstattarget, type_length AS attlen,
    column_number AS attnum, 0 AS attndims, type_modifier AS atttypmod, false AS attbyval, 'p' AS attstorage,
    '' AS attcompression, false AS attnotnull, false AS atthasdef, false AS atthasmissing, '' AS attidentity,
    '' AS attgenerated, false AS attisdropped, true AS attislocal, 0 AS attinhcount, 0::OID AS attcollation,
    NULL::TEXT[] AS attacl, NULL::TEXT[] AS attoptions, NULL::TEXT[] AS attfdwoptions
FROM gateway_columns();

CREATE VIEW pg_type AS
SELECT if(is_array, array_oid, element_oid) AS oid, if(is_array, '_', '') || type_name AS typname, 11::OID AS typnamespace,
    10::OID AS typowner, if(is_array, -1, type_length)::SMALLINT AS typlen, typlen BETWEEN 1 AND 8 AS typbyval,
    'b' AS typtype, if(is_array, 'A', category) AS typcategory, false AS typispreferred, true AS typisdefined,
    ',' AS typdelim, 0::OID AS typrelid, if(is_array, element_oid, 0) AS typelem, if(is_array, 0, array_oid) AS typarray,
    function_prefix || 'in' AS typinput, function_prefix || 'out' AS typoutput, function_prefix || 'recv' AS typreceive,
    function_prefix || 'send' AS typsend, 'i' AS typalign, 'p' AS typstorage, false AS typnotnull, 0::OID AS typbasetype,
    -1 AS typtypmod, 0 AS typndims, 0::OID AS typcollation, NULL::TEXT AS typdefault, NULL::TEXT[] AS typacl
FROM (
    SELECT *, CASE WHEN is_array THEN 'array_' WHEN element_oid >= 1082 OR type_name = 'json' THEN type_name || '_'
        ELSE type_name END AS function_prefix
    FROM gateway_types(), (VALUES (false), (true)) AS kinds(is_array)
);

-- Drivers recognize a type by its receive function.
CREATE VIEW pg_proc AS
SELECT DISTINCT pg_catalog.to_regproc(typreceive) AS oid, typreceive AS proname, 11::OID AS pronamespace,
    10::OID AS proowner, 12::OID AS prolang, 'f' AS prokind, false AS proretset, 'i' AS provolatile,
    1::SMALLINT AS pronargs, 0::OID AS prorettype, NULL::BIGINT[] AS proargtypes, NULL::BIGINT[] AS proallargtypes,
    NULL::TEXT[] AS proargmodes, NULL::TEXT[] AS proargnames, typreceive AS prosrc, NULL::TEXT[] AS proacl
FROM pg_catalog.pg_type;

CREATE VIEW pg_description AS
SELECT relation_oid AS objoid, 1259::OID AS classoid, 0 AS objsubid, relation_comment AS description
FROM gateway_relations() WHERE description IS NOT NULL
UNION ALL
SELECT relation_oid, 1259, column_number, column_comment
FROM gateway_columns() WHERE schema_name <> 'files' AND column_comment IS NOT NULL;

CREATE VIEW pg_database AS
SELECT 1::OID AS oid, pg_catalog.current_database() AS datname, 10::OID AS datdba, 6 AS encoding, 'c' AS datlocprovider,
    false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663::OID AS dattablespace, 'C' AS datcollate,
    'C' AS datctype, NULL::TEXT AS daticulocale, NULL::TEXT[] AS datacl;

CREATE VIEW pg_roles AS
SELECT 10::OID AS oid, pg_catalog.session_user() AS rolname, false AS rolsuper, true AS rolinherit, false AS rolcreaterole,
    false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit,
    NULL::TIMESTAMPTZ AS rolvaliduntil, false AS rolbypassrls, NULL::TEXT[] AS rolconfig;

CREATE VIEW pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper FROM pg_catalog.pg_roles;

CREATE VIEW pg_tables AS
SELECT schema_name AS schemaname, relation_name AS tablename, pg_catalog.session_user() AS tableowner,
    NULL::TEXT AS "tablespace", false AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM gateway_relations() WHERE view_sql IS NULL;

CREATE VIEW pg_views AS
SELECT schema_name AS schemaname, relation_name AS viewname, pg_catalog.session_user() AS viewowner, view_sql AS definition
FROM gateway_relations() WHERE view_sql IS NOT NULL;

CREATE VIEW pg_stat_user_tables AS
SELECT relation_oid AS relid, schema_name AS schemaname, relation_name AS relname, greatest(row_count, 0) AS n_live_tup
FROM gateway_relations() WHERE view_sql IS NULL;

CREATE VIEW pg_settings AS SELECT name, setting, NULL::TEXT AS unit, 'string' AS vartype FROM gateway_parameters();

CREATE TABLE pg_am (oid OID, amname TEXT, amhandler TEXT, amtype TEXT);
CREATE TABLE pg_attrdef (oid OID, adrelid OID, adnum SMALLINT, adbin TEXT);
CREATE TABLE pg_auth_members (roleid OID, member OID, grantor OID, admin_option BOOL);
CREATE TABLE pg_collation (oid OID, collname TEXT, collnamespace OID, collowner OID, collencoding INT);
CREATE TABLE pg_constraint (
    oid OID, conname TEXT, connamespace OID, contype TEXT, condeferrable BOOL, condeferred BOOL, convalidated BOOL,
    conrelid OID, contypid OID, conindid OID, conparentid OID, confrelid OID, confupdtype TEXT, confdeltype TEXT,
    confmatchtype TEXT, conislocal BOOL, coninhcount INT, connoinherit BOOL, conkey SMALLINT[], confkey SMALLINT[],
    conbin TEXT
);
CREATE TABLE pg_depend (classid OID, objid OID, objsubid INT, refclassid OID, refobjid OID, refobjsubid INT, deptype TEXT);
CREATE TABLE pg_enum (oid OID, enumtypid OID, enumsortorder REAL, enumlabel TEXT);
CREATE TABLE pg_extension (oid OID, extname TEXT, extowner OID, extnamespace OID, extversion TEXT);
CREATE TABLE pg_foreign_table (ftrelid OID, ftserver OID, ftoptions TEXT[]);
CREATE TABLE pg_index (
    indexrelid OID, indrelid OID, indnatts SMALLINT, indnkeyatts SMALLINT, indisunique BOOL, indnullsnotdistinct BOOL,
    indisprimary BOOL, indisexclusion BOOL, indimmediate BOOL, indisclustered BOOL, indisvalid BOOL, indisready BOOL,
    indislive BOOL, indisreplident BOOL, indkey SMALLINT[], indcollation BIGINT[], indclass BIGINT[], indoption SMALLINT[],
    indexprs TEXT, indpred TEXT
);
CREATE TABLE pg_indexes (schemaname TEXT, tablename TEXT, indexname TEXT, indexdef TEXT);
CREATE TABLE pg_inherits (inhrelid OID, inhparent OID, inhseqno INT, inhdetachpending BOOL);
CREATE TABLE pg_language (oid OID, lanname TEXT);
CREATE TABLE pg_matviews (schemaname TEXT, matviewname TEXT, matviewowner TEXT, ispopulated BOOL, definition TEXT);
CREATE TABLE pg_opclass (oid OID, opcmethod OID, opcname TEXT, opcnamespace OID, opcintype OID, opcdefault BOOL);
CREATE TABLE pg_partitioned_table (partrelid OID, partstrat TEXT, partnatts SMALLINT, partattrs SMALLINT[]);
CREATE TABLE pg_policy (
    oid OID, polname TEXT, polrelid OID, polcmd TEXT, polpermissive BOOL, polroles BIGINT[], polqual TEXT, polwithcheck TEXT
);
CREATE TABLE pg_publication (oid OID, pubname TEXT, puballtables BOOL);
CREATE TABLE pg_publication_namespace (oid OID, pnpubid OID, pnnspid OID);
CREATE TABLE pg_publication_rel (oid OID, prpubid OID, prrelid OID, prqual TEXT, prattrs SMALLINT[]);
CREATE TABLE pg_range (rngtypid OID, rngsubtype OID, rngmultitypid OID);
CREATE TABLE pg_rewrite (oid OID, rulename TEXT, ev_class OID, ev_enabled TEXT);
CREATE TABLE pg_sequence (
    seqrelid OID, seqtypid OID, seqstart BIGINT, seqincrement BIGINT, seqmax BIGINT, seqmin BIGINT, seqcache BIGINT,
    seqcycle BOOL
);
CREATE TABLE pg_shdescription (objoid OID, classoid OID, description TEXT);
CREATE TABLE pg_statistic_ext (
    oid OID, stxrelid OID, stxname TEXT, stxnamespace OID, stxstattarget INT, stxkeys SMALLINT[], stxkind TEXT[]
);
CREATE TABLE pg_trigger (oid OID, tgrelid OID, tgname TEXT, tgfoid OID, tgenabled TEXT, tgisinternal BOOL);

-- The session. These take the place of DuckDB's functions with the same names.
CREATE MACRO current_database() AS gateway_parameter('database');
CREATE MACRO current_catalog() AS gateway_parameter('database');
CREATE MACRO "current_user"() AS gateway_parameter('session_authorization');
CREATE MACRO "session_user"() AS gateway_parameter('session_authorization');
CREATE MACRO "current_schema"() AS split_part(gateway_parameter('search_path'), ', ', 1);
CREATE MACRO current_schemas(has_implicit_schemas) AS
    string_split(if(has_implicit_schemas, 'pg_catalog, ', '') || gateway_parameter('search_path'), ', ');
CREATE MACRO version() AS
    'PostgreSQL ' || gateway_parameter('server_version') || ' (splitplan gateway, DuckDB ' || system.main.version() || ')';
CREATE MACRO pg_backend_pid() AS current_connection_id()::INT;
CREATE MACRO pg_is_in_recovery() AS false;
CREATE MACRO pg_get_userbyid(role_oid) AS gateway_parameter('session_authorization');
CREATE MACRO pg_encoding_to_char(encoding_id) AS 'UTF8';
CREATE MACRO pg_client_encoding() AS 'UTF8';

-- Names and OIDs. query_rewrite.cpp turns the casts to regclass, regtype, regnamespace and regproc into these.
CREATE MACRO to_regclass(class_name) AS (
    SELECT coalesce(TRY_CAST(class_name AS OID), min(relation_oid), if(class_name::TEXT SIMILAR TO '(pg_catalog.)?pg_class', 1259, NULL))
    FROM gateway_relations()
    WHERE replace(class_name::TEXT, '"', '') IN (schema_name || '.' || relation_name, if(is_visible, relation_name, NULL))
);
CREATE MACRO gateway_format_regclass(class_oid) AS (
    SELECT map_from_entries(list((relation_oid, if(is_visible, '', schema_name || '.') || relation_name)))
    FROM gateway_relations()
)[class_oid::OID];
CREATE MACRO to_regtype(searched_name) AS (SELECT min(element_oid) FROM gateway_types() WHERE searched_name IN (type_name, sql_name));
CREATE MACRO gateway_format_regtype(searched_oid) AS (
    SELECT map_from_entries(list((element_oid, sql_name)) || list((array_oid, sql_name || '[]'))) FROM gateway_types()
)[searched_oid::OID];
CREATE MACRO to_regnamespace(searched_name) AS (SELECT min(schema_oid) FROM gateway_schemas() WHERE schema_name = searched_name);
CREATE MACRO gateway_format_regnamespace(searched_oid) AS
    (SELECT map_from_entries(list((schema_oid, schema_name))) FROM gateway_schemas())[searched_oid::OID];
CREATE MACRO to_regproc(function_name) AS (1 + hash(replace(function_name, 'pg_catalog.', '')) % 2147483647)::OID;
CREATE MACRO gateway_format_regproc(function_name) AS function_name;
CREATE MACRO format_type(formatted_oid, modifier) AS replace(
    pg_catalog.gateway_format_regtype(formatted_oid), 'numeric',
    if(modifier::INT >= 4, format('numeric({},{})', (modifier::INT - 4) // 65536, (modifier::INT - 4) % 65536), 'numeric')
);
CREATE MACRO pg_table_is_visible(class_oid) AS
    class_oid::OID NOT IN (SELECT relation_oid FROM gateway_relations() WHERE NOT is_visible);
CREATE MACRO quote_ident(identifier) AS
    if(identifier SIMILAR TO '[a-z_][a-z0-9_]*', identifier, '"' || replace(identifier, '"', '""') || '"');

-- Definitions and comments.
CREATE MACRO gateway_find_view_sql(view_oid) AS
    (SELECT map_from_entries(list((relation_oid, view_sql))) FROM gateway_relations())[view_oid::OID];
CREATE MACRO pg_get_viewdef(view_oid) AS pg_catalog.gateway_find_view_sql(view_oid),
    (view_oid, is_pretty) AS pg_catalog.gateway_find_view_sql(view_oid);
CREATE MACRO gateway_find_comment(object_oid, column_position) AS (
    SELECT map_from_entries(list((objoid * 65536 + objsubid, description))) FROM pg_catalog.pg_description
)[object_oid::OID * 65536 + column_position];
CREATE MACRO obj_description(object_oid) AS pg_catalog.gateway_find_comment(object_oid, 0),
    (object_oid, catalog_name) AS pg_catalog.gateway_find_comment(object_oid, 0);
CREATE MACRO col_description(class_oid, column_position) AS pg_catalog.gateway_find_comment(class_oid, column_position);
CREATE MACRO pg_get_expr(expression, class_oid) AS expression, (expression, class_oid, is_pretty) AS expression;

-- These describe objects of the empty catalogs, or sizes that the client does not know.
CREATE MACRO pg_get_constraintdef(object_oid) AS NULL::TEXT, (object_oid, is_pretty) AS NULL::TEXT;
CREATE MACRO pg_get_indexdef(object_oid) AS NULL::TEXT, (object_oid, column_position, is_pretty) AS NULL::TEXT;
CREATE MACRO pg_get_ruledef(object_oid) AS NULL::TEXT, (object_oid, is_pretty) AS NULL::TEXT;
CREATE MACRO pg_get_triggerdef(object_oid) AS NULL::TEXT, (object_oid, is_pretty) AS NULL::TEXT;
CREATE MACRO pg_get_partkeydef(object_oid) AS NULL::TEXT;
CREATE MACRO pg_get_function_result(object_oid) AS NULL::TEXT;
CREATE MACRO pg_get_function_arguments(object_oid) AS NULL::TEXT;
CREATE MACRO pg_get_statisticsobjdef_columns(object_oid) AS NULL::TEXT;
CREATE MACRO pg_get_serial_sequence(class_name, attribute_name) AS NULL::TEXT;
CREATE MACRO pg_relation_is_publishable(class_oid) AS false;
CREATE MACRO pg_relation_size(class_oid) AS NULL::BIGINT;
CREATE MACRO pg_table_size(class_oid) AS NULL::BIGINT;
CREATE MACRO pg_total_relation_size(class_oid) AS NULL::BIGINT;

-- General functions of PostgreSQL that catalog queries use.
CREATE MACRO array_lower(elements, dimension) AS if(len(elements) > 0, 1, NULL);
CREATE MACRO array_upper(elements, dimension) AS nullif(len(elements), 0);
