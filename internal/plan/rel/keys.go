package rel

import "fmt"

// Keys turns the operands of an equality into two columns of one type, which
// are equal exactly when the operands are. It fails where DuckDB's way of
// comparing the two types is not plainly a cast of both.
func (t *Typist) Keys(left, right *Expr) (l, r *Column, ok bool) {
	l, r = t.Name(left), t.Name(right)
	if t.Type(l, r) != nil {
		return nil, nil, false
	}
	if l.Type == r.Type {
		return l, r, true
	}
	common := t.Column("key", Call("coalesce", Ref(l), Ref(r)))
	switch {
	case l.Type == "VARCHAR" && readsText(r.Type):
		common.Type = r.Type
	case r.Type == "VARCHAR" && readsText(l.Type):
		common.Type = l.Type
	case family(l.Type) == "" || family(l.Type) != family(r.Type) || t.Type(common) != nil:
		return nil, nil, false
	}
	if losesPlaces(common, l, r) { // which a comparison does not
		common.Type = fmt.Sprintf("DECIMAL(38,%d)", max(placesOf(l.Type), placesOf(r.Type)))
	}
	cast := func(c *Column, e *Expr) *Column {
		if c.Type == common.Type {
			return c
		}
		key := t.Copy(c)
		key.Type, key.Def = common.Type, Cast(e, common.Type)
		return key
	}
	return cast(l, left), cast(r, right), true
}

// AsMembers casts the operands of IN, ANY or ALL with a subquery. There DuckDB compares
// decimals in the type that coalesce would give, even if that has fewer places. It fails
// for types of different families, which DuckDB may also compare otherwise than = does.
func (t *Typist) AsMembers(left, right *Expr) (_, _ *Expr, ok bool) {
	l, r := t.Name(left), t.Name(right)
	if t.Type(l, r) != nil || l.Type == r.Type || left.Op == Literal && family(l.Type) == "" {
		return left, right, true
	}
	common := t.Column("key", Call("coalesce", Ref(l), Ref(r)))
	if !IsDecimal(l.Type) && !IsDecimal(r.Type) || t.Type(common) != nil || !losesPlaces(common, l, r) {
		return left, right, family(l.Type) != "" && family(l.Type) == family(r.Type)
	}
	return Cast(left, common.Type), Cast(right, common.Type), true
}

// losesPlaces can be true where 38 digits do not hold both l and r.
func losesPlaces(common, l, r *Column) bool {
	return IsDecimal(common.Type) && placesOf(common.Type) < max(placesOf(l.Type), placesOf(r.Type))
}

// readsText reports whether text that is compared with a type is cast to it.
func readsText(typ string) bool { return IsInteger(typ) || typ == "UUID" || typ == "DATE" }
