-- Mistakes that analysts make. None is expected to finish; each is resubmitted if it ends, and cancelled after the round.

-- r1_fuzzy_join: long
SELECT a.account_id, count(*) FROM wh.accounts a JOIN wh.accounts b ON levenshtein(a.email, b.email) <= 2
GROUP BY ALL ORDER BY 2 DESC LIMIT 10;

-- r2_missing_join_key: long
SELECT m.method, sum(p.watch_seconds * m.amount) FROM wh.playbacks p JOIN wh.payments m USING (country_code) GROUP BY ALL;

-- r3_all_pairs_of_viewers: long
SELECT p.account_id % 5000, q.account_id % 5000, count(*) FROM wh.playbacks p JOIN wh.playbacks q USING (title_code)
GROUP BY ALL ORDER BY 3 DESC LIMIT 10;

-- r4_running_distinct_count: long
SELECT max((SELECT count(DISTINCT q.account_id) FROM wh.playbacks q WHERE q.started_at <= p.started_at AND q.device_id = p.device_id))
FROM wh.playbacks p WHERE p.started_at >= DATE '2026-12-01';

-- r5_edit_distance_of_histories: long
WITH histories AS (
    SELECT device_id, string_agg(title_code, ' ') AS history FROM wh.playbacks WHERE started_at >= DATE '2026-11-01' GROUP BY ALL)
SELECT device_id, levenshtein(history, reverse(history)) FROM histories ORDER BY 2 DESC LIMIT 10;
