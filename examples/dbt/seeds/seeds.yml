seeds:
  - name: ports
    columns:
      - name: code
        data_tests: [unique, not_null]
  - name: tariffs
    config:
      column_types:
        per_kg: decimal(6, 2)
