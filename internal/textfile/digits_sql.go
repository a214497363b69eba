package textfile

import "fmt"

// LosesDigits is SQL that is true where text has digits that a cast to the column's type would lose. It is empty if none can
// be. It has the rules of Check, for text that only DuckDB reads: in a Parquet file, or inside a CSV field's list or STRUCT.
func (c Column) LosesDigits(text string) string {
	t := newTarget(c, c.Name, c.Type, nil)
	whole, fraction := fmt.Sprintf(`regexp_extract(%s, '^\s*[-+]?(\d*)', 1)`, text), fmt.Sprintf(`regexp_extract(%s, '\.(\d*)', 1)`, text)
	exponent := fmt.Sprintf(`coalesce(TRY_CAST(regexp_extract(%s, '[\d.][eE]([-+]?\d+)\s*$', 1) AS BIGINT), 0)`, text)
	tooFine := fmt.Sprintf("length(rtrim(%s, '0')) - %s > %d", fraction, exponent, t.scale)
	isCode := fmt.Sprintf(`regexp_matches(%s, '^\s*(\+|-?0\d)')`, text)
	switch {
	case t.family == exactFamily && c.Declared:
		return tooFine
	case t.family == exactFamily:
		return tooFine + " OR " + isCode
	case c.Declared:
	case t.family == timestampFamily, t.family == zonedFamily, t.family == timeFamily:
		return tooFine
	case t.family == floatFamily:
		// The number is printed again to as many digits as were written. An integer's last zeros count, too.
		written := fmt.Sprintf("if(regexp_matches(%s, '[.eE]'), trim(%s || %s, '0'), ltrim(%[2]s, '0'))", text, whole, fraction)
		again := fmt.Sprintf("printf('%%.' || greatest(length(%s) - 1, 0) || 'e', abs(TRY_CAST(%s AS %s))::DOUBLE)", written, text, c.Type)
		rounded := fmt.Sprintf("%s <> '' AND %[1]s <> replace(split_part(%s, 'e', 1), '.', '')", written, again)
		if c.Type == "DOUBLE" {
			rounded += fmt.Sprintf(" AND NOT (length(%s) BETWEEN %d AND %d AND (%s <> 0 OR length(%s) > %d))", written, doubleDigits+1, printedDigits, exponent, fraction, moneyScale)
		}
		return isCode + " OR " + rounded
	}
	return ""
}
