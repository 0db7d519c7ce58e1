-- The local files of the ad hoc workload, other than the two plans of ../freight/generate.sql.

-- About 400 customers per analyst. Few of them are among the busiest.
CREATE MACRO generate_accounts(analyst, seed) AS TABLE
SELECT customer_id, 'owner-' || customer_id % 8 AS owner, ['gold', 'silver', 'bronze'][1 + customer_id % 3] AS tier,
       if(customer_id % 2 = 0, 'CUST#', 'cust#') || lpad(customer_id::VARCHAR, 6, '0') AS crm_reference
FROM (SELECT DISTINCT floor(pow(200000, pow(uniform(i, 70, seed + 1000 * analyst), 0.3)))::INTEGER AS customer_id
      FROM range(400) source(i))
ORDER BY customer_id;

-- About 40 pairs of a carrier and a service level per analyst.
CREATE MACRO generate_contracts(analyst, seed) AS TABLE
SELECT carrier_id, service_level, 'contract-' || carrier_id % 12 AS contract_name,
       (0.5 + 4 * uniform(carrier_id, 71, seed + 1000 * analyst))::DECIMAL(4, 2) AS max_usd_per_kg
FROM (SELECT DISTINCT 1 + floor(500 * pow(uniform(i, 72, seed + 1000 * analyst), 2))::INTEGER AS carrier_id,
             ['ground', 'ltl', 'express', 'ftl', 'reefer'][1 + i % 5] AS service_level
      FROM range(40) source(i))
ORDER BY ALL;

-- One in 10 routes, as text. Like a plan, it has routes of the whole table and not only of a slice.
CREATE MACRO generate_depots(analyst, seed) AS TABLE
SELECT 'R-' || lpad(i::VARCHAR, 7, '0') AS route_label, 'depot-' || i % 20 AS depot
FROM range(1, 1000001) source(i) WHERE uniform(i, 73, seed + 1000 * analyst) < 0.1 ORDER BY i;

-- The relation named shipment_table has rows of the shipments table. One code in 20 has a typing error.
CREATE MACRO generate_tickets(shipment_table) AS TABLE
SELECT tracking_code, ['', ' '][1 + shipment_id % 2] || if(shipment_id % 3 = 0, lower(tracking_code), tracking_code) AS typed_code
FROM (SELECT shipment_id, if(hash(shipment_id) % 20 = 0, tracking_code[:-2] || 'O', tracking_code) AS tracking_code
      FROM query_table(shipment_table))
ORDER BY ALL;

-- One amount in 20 differs from the charge, and one id in 100 does not exist.
CREATE MACRO generate_invoices(shipment_table) AS TABLE
SELECT if(hash(shipment_id) % 100 = 1, -shipment_id, shipment_id) AS shipment_id,
       charge_usd + if(hash(shipment_id) % 20 = 0, 10, 0) AS billed_usd
FROM query_table(shipment_table) ORDER BY ALL;
