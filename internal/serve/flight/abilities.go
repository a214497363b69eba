package flight

import (
	"github.com/apache/arrow-go/v18/arrow"
	sql "github.com/apache/arrow-go/v18/arrow/flight/flightsql"

	"braid/internal/base/host"
)

// abilities answers GetSqlInfo. JDBC's driver throws a NullPointerException for any that a tool asks for and that is not here.
func abilities() map[sql.SqlInfo]any {
	all := map[sql.SqlInfo]any{
		sql.SqlInfoFlightSqlServerName:         "braid",
		sql.SqlInfoFlightSqlServerVersion:      host.Release(),
		sql.SqlInfoFlightSqlServerArrowVersion: arrow.PkgVersion,
		sql.SqlInfoFlightSqlServerTransaction:  int32(sql.SqlTransactionNone),
		sql.SqlInfoIdentifierQuoteChar:         `"`,
		sql.SqlInfoIdentifierCase:              int32(sql.SqlCaseSensitivityCaseInsensitive),
		sql.SqlInfoQuotedIdentifierCase:        int32(sql.SqlCaseSensitivityCaseInsensitive),
		sql.SqlInfoNullOrdering:                int32(sql.SqlNullOrderingSortAtEnd),
		sql.SqlInfoSearchStringEscape:          `\`,
		sql.SqlInfoExtraNameChars:              "$",
		sql.SqlInfoCatalogTerm:                 "database",
		sql.SqlInfoSchemaTerm:                  "schema",
		sql.SqlInfoProcedureTerm:               "macro",
		sql.SqlInfoSupportsConvert:             map[int32][]int32{},
		sql.SqlInfoDefaultTransactionIsolation: int64(0), // none
	}
	same := func(value any, ids ...sql.SqlInfo) {
		for _, id := range ids {
			all[id] = value
		}
	}
	same(true, sql.SqlInfoFlightSqlServerSql, sql.SqlInfoDDLSchema, sql.SqlInfoDDLTable, sql.SqlInfoAllTablesAreASelectable, sql.SqlInfoSupportsColumnAliasing,
		sql.SqlInfoNullPlusNullIsNull, sql.SqlInfoSupportsTableCorrelationNames, sql.SqlInfoSupportsExpressionsInOrderBy, sql.SqlInfoSupportsOrderByUnrelated,
		sql.SqlInfoSupportsLikeEscapeClause, sql.SqlInfoCatalogAtStart, sql.SqlInfoCorrelatedSubqueriesSupported, sql.SqlInfoBatchUpdatesSupported)
	same(false, sql.SqlInfoFlightSqlServerReadOnly, sql.SqlInfoFlightSqlServerSubstrait, sql.SqlInfoFlightSqlServerCancel, sql.SqlInfoDDLCatalog,
		sql.SqlInfoSupportsDifferentTableCorrelationNames, sql.SqlInfoSupportsNonNullableColumns, sql.SqlInfoSupportsIntegrityEnhancementFacility,
		sql.SqlInfoSelectForUpdateSupported, sql.SqlInfoStoredProceduresSupported, sql.SqlInfoMaxRowSizeIncludesBlobs, sql.SqlInfoTransactionsSupported,
		sql.SqlInfoDataDefinitionCausesTransactionCommit, sql.SqlInfoDataDefinitionsInTransactionsIgnored, sql.SqlInfoSavePointsSupported,
		sql.SqlInfoNamedParametersSupported, sql.SqlInfoLocatorsUpdateCopy, sql.SqlInfoStoredFunctionsUsingCallSyntaxSupported)
	// These lists are of what a driver may rewrite or must quote.
	same([]string{}, sql.SqlInfoKeywords, sql.SqlInfoNumericFunctions, sql.SqlInfoStringFunctions, sql.SqlInfoSystemFunctions, sql.SqlInfoDateTimeFunctions)
	// The rest are sets of bits, by the protocol's enumerations: none, the first, the first two, and so on.
	same(int32(0), sql.SqlInfoSupportedPositionedCommands, sql.SqlInfoSupportedTransactionsIsolationlevels, sql.SqlInfoCatalogsSupportedActions, sql.SqlInfoSchemasSupportedActions)
	same(int32(0b1), sql.SqlInfoANSI92SupportedLevel)
	same(int32(0b11), sql.SqlInfoSupportedGroupBy, sql.SqlInfoSupportedGrammar, sql.SqlInfoSupportedUnions)
	same(int32(0b110), sql.SqlInfoOuterJoinsSupportLevel) // limited and full
	same(int32(0b1111), sql.SqlInfoSupportedSubqueries)
	same(int32(0b10), sql.SqlInfoSupportedResultSetTypes) // forward only
	for id := sql.SqlInfoMaxBinaryLiteralLen; id <= sql.SqlInfoMaxUsernameLen; id++ {
		if all[id] == nil {
			all[id] = int64(0) // which means that no limit is stated
		}
	}
	return all
}
