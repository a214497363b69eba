package tabledb

// FirstVersion is a table as it was created. One that is not partitioned has no log until its first write.
const FirstVersion = 1

// IsOfWrittenTable reports whether the pin is of a SQL table, at a later version than its creator made.
func (p Pin) IsOfWrittenTable() bool {
	return p.Segments() != nil && p.Segments().Version > FirstVersion
}
