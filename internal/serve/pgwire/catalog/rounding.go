package catalog

import (
	"context"
	"encoding/json"

	"braid/internal/kernel"
	"braid/internal/plan/syntax"
	"braid/internal/serve/pgwire/value"
)

// RefuseRounding refuses a query in which DuckDB could round a number that is written as a string. Its views and macros must be written out.
//
// It goes by the conversions in DuckDB's own plan, so it does not matter how the string gets to one. Where it does so as a column of text, the plan
// cannot say which values that column holds. If it may, any comparison of text with an exact number is refused, as Postgres refuses them all.
func RefuseRounding(ctx context.Context, pool *kernel.Pool, q Query) error {
	_, err := try(ctx, pool, refuseRounding, q, q.cpuLimit())
	return err
}

var refuseRounding = kernel.Define("catalog.RefuseRounding", func(db *kernel.Database, q Query) (bool, error) {
	p, err := prepare(db, q)
	if err == nil {
		err = p.overEmptyTables(q.Relations, p.refuseRounding)
	}
	return err == nil, users(err)
})

func (p prepared) refuseRounding() error {
	// The plan does not tell the casts that a user wrote from those that DuckDB added, so the former become TRY_CAST.
	// One of a string to an integer stays, since that is how $1::int looks by now.
	var decimals []string // the strings that have that type
	p.tree.Walk(func(n syntax.Node) bool {
		if n.Text("class") == "CAST" && n.Child("child").Text("class") == "CONSTANT" && castType(n) == "decimal" && n.Child("child").Child("literal").Text("kind") == "STRING" {
			decimals = append(decimals, constant(n.Child("child")))
		}
		if n.Text("class") == "CAST" && (n.Child("child").Text("class") != "CONSTANT" || castType(n) == "decimal") {
			n["try_cast"] = true
		}
		return true
	})
	sql, err := syntax.Print(p.Query, p.tree)
	if err != nil {
		return err
	}
	rows, err := p.Query("SELECT json_serialize_plan($1::VARCHAR)", sql)
	if err != nil {
		return err
	}
	var plan syntax.Node
	if json.Unmarshal([]byte(rows[0][0]), &plan) != nil || plan.Flag("error") {
		if _, err := p.Describe(sql); err != nil {
			return err // the query is wrong, and running it will say so too
		}
		return refuse("Conversion Error: the query has a number with a fraction as a string, and braid cannot tell from its plan whether that would be rounded; " +
			"give the number a type, as in '2.5'::DOUBLE, or simplify the query")
	}
	if garblesBytes(p.tree, plan) {
		return refuse("Conversion Error: the query has bytes as a string in hexadecimal, and converts text to BLOB, which would change them; " +
			"give those values a type, as in $1::bytea")
	}
	inColumns := mayBecomeColumn(p.tree)
	plan.Any(func(n syntax.Node) bool {
		if n.Text("type") == "OPERATOR_CAST" && !n.Child("function_data").Flag("try_cast") && len(n.List("children")) == 1 {
			from := n.Children("children")[0]
			typ := from.Child("return_type")
			if from.Text("type") == "VALUE_CONSTANT" {
				typ = from.Child("value").Child("type")
				err = checkConversion(typ, n.Child("return_type"), from.Child("value"))
			} else if isOID := p.source == Catalog && n.Child("return_type").Text("id") == "UINTEGER"; inColumns && !isOID {
				err = checkConversion(typ, n.Child("return_type"), nil)
			}
			if err == nil {
				err = checkNarrowing(typ, n.Child("return_type"), decimals)
			}
		}
		return err != nil
	})
	return err
}

// garblesBytes reports whether a string of bytes in Postgres's form may reach DuckDB's conversion of text to BLOB.
func garblesBytes(query, plan syntax.Node) bool {
	isBytes := func(n syntax.Node) bool { return n.Text("kind") == "STRING" && value.IsGarbledAsBlob(n.Text("text")) }
	return query.Any(isBytes) && syntax.HasCast(plan, func(from, to syntax.Node) bool {
		return syntax.CountTypes(from, "VARCHAR") > 0 && syntax.CountTypes(to, "BLOB") > syntax.CountTypes(from, "BLOB")
	})
}

// mayBecomeColumn reports whether a string with a fraction can get to a conversion as anything but a constant. One that is
// only compared, as in version = '1.2', cannot, and so is no reason to refuse the query's other comparisons of text with numbers.
func mayBecomeColumn(query syntax.Node) bool {
	loose := 0
	count := func(change int, expressions ...syntax.Node) {
		for _, e := range expressions {
			if e.Text("class") == "CONSTANT" && e.Child("literal").Text("kind") == "STRING" && value.NeedsPlaces(constant(e), 0) {
				loose += change
			}
		}
	}
	query.Walk(func(n syntax.Node) bool {
		switch count(+1, n); {
		case n.Text("class") == "COMPARISON":
			count(-1, n.Child("left"), n.Child("right"))
		case n.Text("class") == "BETWEEN":
			count(-1, n.Child("lower"), n.Child("upper"))
		case n.Text("type") == "COMPARE_IN", n.Text("type") == "COMPARE_NOT_IN":
			count(-1, n.Children("children")...)
		case likeOperators[n.Text("function_name")]:
			for _, argument := range syntax.Arguments(n) {
				count(-1, argument.Child("expression"))
			}
		case n.Text("class") == "CAST" && fractionTypes[castType(n)]:
			count(-1, n.Child("child"))
		}
		return true
	})
	return loose > 0
}

var (
	likeOperators = syntax.Set("~~ !~~ ~~* !~~*")
	fractionTypes = syntax.Set("double float decimal")
)

var exactTypes = syntax.Set("TINYINT SMALLINT INTEGER BIGINT HUGEINT UTINYINT USMALLINT UINTEGER UBIGINT UHUGEINT BIGNUM DECIMAL")

// checkConversion is given the value if it is a constant.
func checkConversion(from, to, constant syntax.Node) error {
	isText := from.Text("id") == "VARCHAR" && from.Child("type_info").Text("alias") == "" // and not JSON
	switch text, into := constant.Text("value"), parts(to); {
	case !isText:
		for i, part := range parts(from) {
			if i < len(into) {
				if err := checkConversion(part, into[i], nil); err != nil {
					return err
				}
			}
		}
	case len(into) > 0: // as in '[2.5]'::INTEGER[]
		for _, part := range into {
			if err := checkConversion(from, part, constant); err != nil {
				return err
			}
		}
	case !exactTypes[to.Text("id")]:
	case constant == nil:
		return refuse("Conversion Error: the query has a number with a fraction as a string, and converts text to %s, which would round it; "+
			"give the number a type, as in '2.5'::DOUBLE, or cast the text", to.Text("id"))
	default:
		places, _ := to.Child("type_info")["scale"].(float64) // an integer has none
		if value.NeedsPlaces(text, int(places)) {
			return refuse("Conversion Error: %.40q would be rounded to %d places as it is converted to %s; write it as a number, or give it a type such as DOUBLE",
				text, int(places), to.Text("id"))
		}
	}
	return nil
}

// checkNarrowing refuses a conversion that takes places from a decimal, if one of the query's strings needs them. DuckDB makes
// one where two decimals have no common type of 38 digits, as in greatest(sum(price), $1). The string may be in a column by then.
func checkNarrowing(from, to syntax.Node, decimals []string) error {
	into := parts(to)
	for i, part := range parts(from) {
		if i < len(into) {
			if err := checkNarrowing(part, into[i], decimals); err != nil {
				return err
			}
		}
	}
	had, _ := from.Child("type_info")["scale"].(float64) // only a decimal has one
	places, _ := to.Child("type_info")["scale"].(float64)
	for _, text := range decimals {
		if exactTypes[to.Text("id")] && places < had && value.NeedsPlaces(text, int(places)) {
			return refuse("Conversion Error: %.40q would be rounded to %d places beside a number of 38 digits, such as a sum; "+
				"cast that number to a type with more places, as in sum(price)::DECIMAL(38, 10)", text, int(places))
		}
	}
	return nil
}

// parts gives the types inside a list, a struct or the like.
func parts(typ syntax.Node) (inside []syntax.Node) {
	info := typ.Child("type_info")
	if element := info.Child("child_type"); element != nil {
		return []syntax.Node{element}
	}
	for _, field := range info.Children("child_types") {
		inside = append(inside, field.Child("second"))
	}
	return inside
}
