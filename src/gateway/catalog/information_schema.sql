-- The views of information_schema that list schemas, tables and columns, with the names and types of pg_catalog.sql.

CREATE VIEW schemata AS
SELECT pg_catalog.current_database() AS catalog_name, nspname AS schema_name, pg_catalog.session_user() AS schema_owner,
    NULL::TEXT AS default_character_set_catalog, NULL::TEXT AS default_character_set_schema,
    NULL::TEXT AS default_character_set_name, NULL::TEXT AS sql_path
FROM pg_catalog.pg_namespace;

CREATE VIEW tables AS
SELECT pg_catalog.current_database() AS table_catalog, schema_name AS table_schema, relation_name AS table_name,
    CASE WHEN view_sql IS NOT NULL THEN 'VIEW' WHEN schema_name = 'temp' THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END AS table_type,
    NULL::TEXT AS self_referencing_column_name, NULL::TEXT AS reference_generation,
    NULL::TEXT AS user_defined_type_catalog, NULL::TEXT AS user_defined_type_schema, NULL::TEXT AS user_defined_type_name,
    if(view_sql IS NULL AND schema_name <> 'files', 'YES', 'NO') AS is_insertable_into, 'NO' AS is_typed,
    NULL::TEXT AS commit_action
FROM gateway_relations();

CREATE VIEW views AS
SELECT pg_catalog.current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name,
    definition AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into
FROM pg_catalog.pg_views;

CREATE VIEW "columns" AS
SELECT pg_catalog.current_database() AS table_catalog, schema_name AS table_schema, relation_name AS table_name,
    column_name, column_number::INT AS ordinal_position, NULL::TEXT AS column_default, 'YES' AS is_nullable,
    if(typelem = 0, pg_catalog.gateway_format_regtype(type_oid), 'ARRAY') AS data_type,
    NULL::INT AS character_maximum_length, NULL::INT AS character_octet_length,
    CASE typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
        WHEN 'numeric' THEN (nullif(type_modifier, -1) - 4) // 65536 END AS numeric_precision,
    CASE WHEN typname = 'numeric' THEN 10 WHEN typcategory = 'N' THEN 2 END AS numeric_precision_radix,
    CASE WHEN typname = 'numeric' THEN (nullif(type_modifier, -1) - 4) % 65536
        WHEN typname IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
    CASE WHEN typname = 'date' THEN 0 WHEN typcategory IN ('D', 'T') THEN 6 END AS datetime_precision,
    NULL::TEXT AS interval_type, NULL::INT AS interval_precision, NULL::TEXT AS character_set_name,
    NULL::TEXT AS collation_name, NULL::TEXT AS domain_schema, NULL::TEXT AS domain_name,
    pg_catalog.current_database() AS udt_catalog, 'pg_catalog' AS udt_schema, typname AS udt_name, 'NO' AS is_identity,
    NULL::TEXT AS identity_generation, 'NEVER' AS is_generated, NULL::TEXT AS generation_expression,
    if(schema_name = 'files', 'NO', 'YES') AS is_updatable
FROM gateway_columns() JOIN pg_catalog.pg_type ON oid = type_oid;

CREATE TABLE routines (
    specific_catalog TEXT, specific_schema TEXT, specific_name TEXT, routine_catalog TEXT, routine_schema TEXT,
    routine_name TEXT, routine_type TEXT, data_type TEXT
);

CREATE MACRO _pg_expandarray(elements) AS
    unnest(list_transform(elements, lambda element, element_number: {'x': element, 'n': element_number}));
