sources:
  - name: logs
    schema: public
    tables:
      - name: shipments
