package syntax

import (
	"fmt"
	"strings"

	"braid/internal/base/sqltext"
)

// remedies says what to use in place of each statement that is not a query, by its first word.
var remedies = byWord(map[string]string{
	"COPY IMPORT":                         "add rows with `braid load` or INSERT, and save a query's rows with `braid get` or, from a Postgres client, COPY ... TO STDOUT",
	"INSERT UPDATE DELETE MERGE TRUNCATE": "a query is needed here, so send the statement by itself",
	"CREATE REFRESH":                      "keep a query's rows with CREATE OR REPLACE TABLE ... AS, or make a table of files with `braid load`; views, macros and schemas can be created too",
	"DROP ALTER":                          "only tables, views, macros and schemas can be dropped, and tables and views renamed; for loaded tables and outputs, use `braid drop`",
	"EXPLAIN":                             "use `braid explain`, or send it by itself with `braid sql` or from a Postgres client",
	"GRANT REVOKE":                        "send it by itself with `braid sql` or from a Postgres client",
	"REASSIGN":                            "`braid user give` hands a name over",
	"ATTACH DETACH":                       "read files where they lie with `braid attach`",
	"EXPORT":                              "save an output with `braid get`",
	"PREPARE EXECUTE":                     "pass values with --param, or as your Postgres driver's parameters",
	"SET RESET PRAGMA USE":                "a job's settings are flags of `braid submit`",
	"BEGIN START COMMIT ROLLBACK":         "there are no transactions, and each job reads the tables as they are when it starts",
	"VACUUM ANALYZE CHECKPOINT":           "leave it out, since tables need no upkeep",
	"REINDEX CLUSTER":                     "leave it out, since tables have no indexes",
	"LOCK":                                "leave it out, since a job's input cannot change while it runs",
	"COMMENT":                             "leave it out, since tables keep no comments",
	"LISTEN NOTIFY":                       "wait for a job with `braid wait`",
	"INSTALL LOAD FORCE CALL DO":          "use DuckDB's built-in functions in a SELECT, or submit a program with `braid submit --mapper`",
})

func byWord(grouped map[string]string) map[string]string {
	each := map[string]string{}
	for words, remedy := range grouped {
		for word := range strings.FieldsSeq(words) {
			each[word] = remedy
		}
	}
	return each
}

// objectKinds are the words that, after CREATE, DROP or ALTER, are part of a statement's name.
var objectKinds = Set(`or replace temp temporary unlogged unique materialized table view schema database index sequence
	function macro procedure type domain trigger extension role user secret`)

// refuseStatement refuses, by its name, a statement that is known not to be a query.
// It goes by the first words, because DuckDB cannot parse all of Postgres's statements.
func refuseStatement(sql string) error {
	var name []string
	for _, word := range sqltext.Words(sql) {
		if len(name) > 0 && !objectKinds[Fold(word)] {
			break
		}
		name = append(name, strings.ToUpper(word))
	}
	if len(name) == 0 || remedies[name[0]] == "" {
		return nil
	}
	return &Refusal{fmt.Sprintf("%s is not supported; %s", strings.Join(name, " "), remedies[name[0]])}
}
