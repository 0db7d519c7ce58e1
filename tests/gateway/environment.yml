# The PostgreSQL clients that the gateway's tests run. `make test-tools` installs them in build/clients.
name: splitplan-clients
channels:
  - conda-forge
dependencies:
  - python=3.11
  - postgresql=16
  - psqlodbc=17_00_0002
  - pyodbc=5.3
  - psycopg=3.2
  - openjdk=21
