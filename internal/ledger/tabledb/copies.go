package tabledb

func (p Pin) Reads(output JobID) bool {
	if p.Reading == nil {
		return false
	}
	id, _ := JobOf(p.Reading.Attempt)
	return id == output
}
