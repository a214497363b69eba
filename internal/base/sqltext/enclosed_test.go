package sqltext

import "testing"

func TestATypeCannotLeaveItsBrackets(t *testing.T) {
	for _, spelled := range []string{
		"DECIMAL(18,3)[]", "TIMESTAMP WITH TIME ZONE", `"NULL"`, `STRUCT("a)""; --" INTEGER, größe MAP(VARCHAR, DOUBLE[3]))`,
		`ENUM('it''s', ')', '', '"\')`,
	} {
		if !IsEnclosed(spelled) {
			t.Errorf("%s is refused", spelled)
		}
	}
	for _, text := range []string{
		"", "INT)) || (SELECT (1", "INT --", "INT; FROM t", "INT /* ( */ )", `ENUM(E'\'(')) || (('')`, `ENUM($$($$))`, `STRUCT("(" INT))`, `"open`,
	} {
		if IsEnclosed(text) {
			t.Errorf("%s is let through", text)
		}
	}
}
