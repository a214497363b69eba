models:
  - name: legs
    columns:
      - name: origin
        data_tests:
          - relationships:
              arguments: {to: ref('ports'), field: code}
      - name: destination
        data_tests:
          - accepted_values:
              arguments: {values: [HAM, LOS, OSA]}
  - name: priced_legs
    columns:
      - name: price
        data_tests:
          - not_null:
              config: {store_failures: true}
  - name: route_shares
    columns:
      - name: route
        data_tests: [unique, not_null]

unit_tests:
  - name: shares_add_up_over_days
    model: route_shares
    given:
      - input: ref('route_days')
        rows:
          - {route: A, revenue: 1}
          - {route: A, revenue: 2}
          - {route: B, revenue: 1}
    expect:
      rows:
        - {route: A, percent: 75}
        - {route: B, percent: 25}
