# A small night over the table `shipments` of the tutorial. docs/dbt.md says how to run it.
name: freight
profile: freight

flags:
  send_anonymous_usage_stats: false

on-run-start:
  - create or replace macro {{ target.schema }}.tonnes(kg) as kg / 1000

models:
  freight:
    staging:
      +materialized: view
    marts:
      +materialized: table
