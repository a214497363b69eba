# The shuffle inside a site: sorted map output, read by range

**Conclusion.** A map sorts its rows and writes one indexed file. A combine reads its range of keys from every such file, and merges the
sorted runs in Go. The cut, its rounds and their slices are gone. Measurements are being added.
