- [Placement](placement.md): a smooth min-max model gives seats, prices and relay trees; groups are matched by kind and committed 2 s ahead
- [Orders and reports](orders-and-reports.md): drivers and leads compare pictures, so a loss needs no recovery path
- [Sampling](sample-after-map.md): sample all map output, with one lot for each key
