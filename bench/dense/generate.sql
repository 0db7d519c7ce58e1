-- Draws the rows of a slice directly. ../freight/generate.sql defines every column other than the two keys.
-- dataset.py defines the macros get_* and the table route_slots, in which each route has consecutive slots in
-- proportion to its rows.

-- The first get_sparse_row_count() rows of the slice each stand for get_id_stride() rows of the whole table.
CREATE MACRO compute_first_id(row_index) AS
    get_first_id() + floor(least(row_index, get_sparse_row_count()) * get_id_stride())::BIGINT
        + greatest(row_index - get_sparse_row_count(), 0);

CREATE MACRO draw_sparse_id(row_index, seed) AS
    compute_first_id(row_index) + floor(uniform(row_index, 60, seed) * floor(get_id_stride()))::BIGINT;

CREATE MACRO draw_slot(row_index, seed) AS floor(uniform(row_index, 61, seed) * get_slot_count())::INTEGER;

-- The relation named index_table has the column row_index.
CREATE MACRO draw_slice_keys(index_table, seed) AS TABLE
SELECT draw_sparse_id(row_index, seed) AS i, route_id
FROM query_table(index_table) JOIN route_slots ON slot = draw_slot(row_index, seed);
