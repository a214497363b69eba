# M1382: One folder marker of EMR or Glue fails every job on a table

Kind: crash or hang
Status: fixed

An empty object such as `day=2027-01-04_$folder$` was refused as a file of no known format. Listings and loads now pass over it.
One that has bytes is still refused, since it may hold rows. `TestEmptyFolderMarkersArePassedOver` in `run/attach` tests both.
