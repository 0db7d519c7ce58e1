"""A grouped query with a column per day must take about as long with 1,100 columns as with 700."""


CHARGES = """
    SELECT (hash(i) % 30000)::INTEGER AS customer, (hash(i, 1) % 1100)::INTEGER AS day, (i % 100)::DOUBLE AS amount
    FROM range(30000) t(i)"""


def check_daily_columns(start_cluster, day_count):
    cluster = start_cluster("--workers", 2, "--worker-threads", 1, "--worker-memory", "1GiB")
    cluster.create_table("charges", CHARGES)
    sums = ", ".join(f"sum(CASE WHEN day = {day} THEN amount END)" for day in range(day_count))
    query = f"SELECT count(*), sum(hash(totals)) FROM (SELECT customer, {sums} FROM wh.charges GROUP BY 1) totals"
    expected = cluster.connect_oracle().execute("SET threads = 2").execute(query).fetchall()
    connection = cluster.connect()
    connection.execute("SET splitplan_statement_timeout_seconds = 45")
    assert connection.execute(query).fetchall() == expected


def test_1100_sums(start_cluster):
    check_daily_columns(start_cluster, 1100)


def test_700_sums_control(start_cluster):
    check_daily_columns(start_cluster, 700)
