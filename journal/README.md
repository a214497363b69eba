- [Placement](placement.md): a smooth min-max model gives seats, prices and relay trees; groups are matched by kind and committed 2 s ahead
