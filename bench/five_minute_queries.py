"""Three what-if queries of adjustable cost, which run for minutes beside the traffic.

Each evaluates an expression for every pair of a matching shipment and a scenario, so its cost is proportional to the
table's row count times `scenario_count`. The last result column is a sum over shipments; the others are group keys.
"""

from dataclasses import dataclass

from bench.workload import Query

PLANNED_SHIPMENTS = "wh.shipments s JOIN 'route_plan.csv' p USING (route_id)"
TEMPLATE = """
    SELECT {group_keys}, sum(multiplicity * ({expression})::BIGINT) AS total
    FROM (SELECT {columns}, {multiplicity} AS multiplicity FROM {source} {grouping}),
         range({scenario_count}) scenarios(scenario)
    GROUP BY ALL ORDER BY ALL"""
DEFINITIONS = {
    # Hours of delay if each service level agreement were up to a day shorter or longer.
    "q11": {
        "source": PLANNED_SHIPMENTS,
        "columns": "p.region, s.transit_hours - p.sla_hours AS late_hours",
        "group_keys": "region",
        "expression": "greatest(late_hours + (hash(late_hours, scenario) % 49)::INTEGER - 24, 0)",
    },
    # Random surcharges by carrier.
    "q12": {
        "source": PLANNED_SHIPMENTS,
        "columns": "s.service_level, s.carrier_id",
        "group_keys": "service_level",
        "expression": "hash(carrier_id, scenario) % 1000",
    },
    # Random claims, with a probability that grows with the transit time.
    "q13": {
        "source": f"{PLANNED_SHIPMENTS} JOIN wh.customers c USING (customer_id)",
        "columns": "c.industry, s.status, s.transit_hours",
        "group_keys": "industry, status",
        "expression": "(hash(transit_hours, scenario) % 1000)::INTEGER < transit_hours",
    },
}


@dataclass(frozen=True)
class FiveMinuteQuery:
    query: Query
    reference_query: Query  # Has the same result, but evaluates the scenarios once for each distinct row.


def list_five_minute_queries(scenario_count: int) -> list[FiveMinuteQuery]:
    def create_query(name: str, multiplicity: str, grouping: str) -> Query:
        parameters = {"scenario_count": scenario_count, "multiplicity": multiplicity, "grouping": grouping}
        return Query(name, weight=0, template=TEMPLATE.format(**DEFINITIONS[name], **parameters))

    return [
        FiveMinuteQuery(create_query(name, "1", ""), create_query(name, "count(*)", "GROUP BY ALL"))
        for name in DEFINITIONS
    ]
