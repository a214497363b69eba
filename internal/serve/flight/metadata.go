package flight

// This file lists schemas, tables and their columns, for JDBC's DatabaseMetaData and ADBC's GetObjects.

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/flight"
	"github.com/apache/arrow-go/v18/arrow/flight/flightsql"
	"github.com/apache/arrow-go/v18/arrow/flight/flightsql/schema_ref"

	"braid/api"
	"braid/client"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/serve/auth"
	"braid/internal/serve/budget"
	"braid/internal/serve/pgwire"
	"braid/internal/serve/pgwire/catalog"
)

// listingBytes allows for the list of relations, as pgwire does.
const listingBytes = 16 << 20

type (
	record = map[string]any
	chunks = <-chan flight.StreamChunk
	info   = *flight.FlightInfo
	about  = *flight.FlightDescriptor
)

// listed answers a request for a list. Its ticket is the request itself.
func listed(request about) (info, error) {
	endpoint := &flight.FlightEndpoint{Ticket: &flight.Ticket{Ticket: request.Cmd}}
	return &flight.FlightInfo{FlightDescriptor: request, Endpoint: []*flight.FlightEndpoint{endpoint}, TotalRecords: -1, TotalBytes: -1}, nil
}

// stream sends records in batches that no client finds too large.
func (s *server) stream(schema *arrow.Schema, records ...record) (*arrow.Schema, chunks, error) {
	const atOnce = 100
	out := make(chan flight.StreamChunk, len(records)/atOnce+1)
	defer close(out)
	for some := range slices.Chunk(records, atOnce) {
		encoded, err := json.Marshal(some)
		if err != nil {
			return nil, nil, err
		}
		batch, _, err := array.RecordFromJSON(s.Alloc, schema, strings.NewReader(string(encoded)))
		if err != nil {
			return nil, nil, err
		}
		out <- flight.StreamChunk{Data: batch}
	}
	return schema, out, nil
}

// schemasOf gives the Arrow schema of each list of columns, with the names of their types.
func (s *server) schemasOf(ctx context.Context, zone string, lists ...[]piece.Column) ([]*arrow.Schema, error) {
	stored := func(c piece.Column) string {
		typ, _, _ := strings.Cut(strings.ReplaceAll(c.Type, `"NULL"`, "INTEGER"), "VARCHAR COLLATE ")
		return cmp.Or(typ, "VARCHAR")
	}
	used := map[string]bool{}
	for _, c := range slices.Concat(lists...) {
		used[stored(c)] = true
	}
	types := slices.Sorted(maps.Keys(used))
	ofTypes, err := kernel.ArrowFields(ctx, s.pool, types, zone)
	if err != nil {
		return nil, err
	}
	schemas := make([]*arrow.Schema, len(lists))
	for i, columns := range lists {
		fields := make([]arrow.Field, len(columns))
		for j, c := range columns {
			place, _ := slices.BinarySearch(types, stored(c))
			fields[j] = arrow.Field{Name: c.Name, Type: ofTypes[place].Type, Nullable: true, Metadata: flightsql.NewColumnMetadataBuilder().TypeName(c.Type).Metadata()}
		}
		schemas[i] = arrow.NewSchema(fields, nil)
	}
	return schemas, nil
}

// relations gives those that the caller may see and a request asks for, in order, with the session's time zone.
func (s *server) relations(ctx context.Context, filter flightsql.GetDBSchemas) (all []catalog.Relation, zone string, err error) {
	if name := filter.GetCatalog(); name != nil && *name != ddl.Database {
		return nil, "", nil
	}
	hold := s.Gate.Budgets.Hold(auth.From(ctx).Name, budget.Rows)
	context.AfterFunc(ctx, hold.Release)
	if err := hold.Reserve(ctx, listingBytes); err != nil {
		return nil, "", err
	}
	err = s.asCaller(ctx, "", func(c *client.Client, req *api.SubmitRequest) error {
		q, err := pgwire.WithRelations(ctx, c, catalog.Query{}, catalog.Catalog, true)
		all, zone = append(q.Relations, catalog.Relation{Schema: ddl.Public, Kind: catalog.Schema}), req.TimeZone
		return err
	})
	wanted := like(filter.GetDBSchemaFilterPattern())
	all = slices.DeleteFunc(all, func(r catalog.Relation) bool { return !wanted(r.Schema) || ddl.IsTemporary(r.Schema) })
	slices.SortFunc(all, func(a, b catalog.Relation) int {
		return cmp.Or(cmp.Compare(a.Schema, b.Schema), cmp.Compare(a.Name, b.Name))
	})
	return all, zone, err
}

var likeParts = regexp.MustCompile(`(?s)\\?.`)

// like tests names against a pattern of SQL's. It ignores case, as names do.
func like(pattern *string) func(name string) bool {
	if pattern == nil {
		return func(string) bool { return true }
	}
	compiled, err := regexp.Compile("(?is)^" + likeParts.ReplaceAllStringFunc(*pattern, func(part string) string {
		if wildcard := map[string]string{"%": ".*", "_": "."}[part]; wildcard != "" {
			return wildcard
		}
		return regexp.QuoteMeta(cmp.Or(strings.TrimPrefix(part, `\`), part))
	}) + "$")
	return func(name string) bool { return err == nil && compiled.MatchString(name) } // one that is too long for that is longer than any name
}

func (*server) GetFlightInfoCatalogs(_ context.Context, request about) (info, error) {
	return listed(request)
}

func (s *server) DoGetCatalogs(context.Context) (*arrow.Schema, chunks, error) {
	return s.stream(schema_ref.Catalogs, record{"catalog_name": ddl.Database})
}

func (*server) GetFlightInfoSchemas(_ context.Context, _ flightsql.GetDBSchemas, request about) (info, error) {
	return listed(request)
}

func (s *server) DoGetDBSchemas(ctx context.Context, filter flightsql.GetDBSchemas) (*arrow.Schema, chunks, error) {
	all, _, err := s.relations(ctx, filter)
	if err != nil {
		return nil, nil, err
	}
	var records []record
	for _, r := range all {
		if r.Kind == catalog.Schema {
			records = append(records, record{"catalog_name": ddl.Database, "db_schema_name": r.Schema})
		}
	}
	return s.stream(schema_ref.DBSchemas, records...)
}

var tableTypes = map[catalog.RelationKind]string{catalog.Table: "TABLE", catalog.View: "VIEW"}

func (*server) GetFlightInfoTableTypes(_ context.Context, request about) (info, error) {
	return listed(request)
}

func (s *server) DoGetTableTypes(context.Context) (*arrow.Schema, chunks, error) {
	return s.stream(schema_ref.TableTypes, record{"table_type": tableTypes[catalog.Table]}, record{"table_type": tableTypes[catalog.View]})
}

func (*server) GetFlightInfoTables(_ context.Context, _ flightsql.GetTables, request about) (info, error) {
	return listed(request)
}

func (s *server) DoGetTables(ctx context.Context, filter flightsql.GetTables) (*arrow.Schema, chunks, error) {
	all, zone, err := s.relations(ctx, filter)
	if err != nil {
		return nil, nil, err
	}
	var records []record
	var columns [][]piece.Column
	named, types := like(filter.GetTableNameFilterPattern()), filter.GetTableTypes()
	for _, r := range all {
		if typ := tableTypes[r.Kind]; typ != "" && named(r.Name) && (len(types) == 0 || slices.Contains(types, typ)) {
			records = append(records, record{"catalog_name": ddl.Database, "db_schema_name": r.Schema, "table_name": r.Name, "table_type": typ})
			columns = append(columns, r.Columns)
		}
	}
	if !filter.GetIncludeSchema() {
		return s.stream(schema_ref.Tables, records...)
	}
	schemas, err := s.schemasOf(ctx, zone, columns...)
	if err != nil {
		return nil, nil, err
	}
	for i, schema := range schemas {
		records[i]["table_schema"] = flight.SerializeSchema(schema, s.Alloc)
	}
	return s.stream(schema_ref.TablesWithIncludedSchema, records...)
}

// The rest are empty, since tables have no keys.

func (*server) GetFlightInfoPrimaryKeys(_ context.Context, _ flightsql.TableRef, request about) (info, error) {
	return listed(request)
}

func (s *server) DoGetPrimaryKeys(context.Context, flightsql.TableRef) (*arrow.Schema, chunks, error) {
	return s.stream(schema_ref.PrimaryKeys)
}

func (*server) GetFlightInfoImportedKeys(_ context.Context, _ flightsql.TableRef, request about) (info, error) {
	return listed(request)
}

func (s *server) DoGetImportedKeys(context.Context, flightsql.TableRef) (*arrow.Schema, chunks, error) {
	return s.stream(schema_ref.ImportedKeys)
}

func (*server) GetFlightInfoExportedKeys(_ context.Context, _ flightsql.TableRef, request about) (info, error) {
	return listed(request)
}

func (s *server) DoGetExportedKeys(context.Context, flightsql.TableRef) (*arrow.Schema, chunks, error) {
	return s.stream(schema_ref.ExportedKeys)
}

func (*server) GetFlightInfoCrossReference(_ context.Context, _ flightsql.CrossTableRef, request about) (info, error) {
	return listed(request)
}

func (s *server) DoGetCrossReference(context.Context, flightsql.CrossTableRef) (*arrow.Schema, chunks, error) {
	return s.stream(schema_ref.CrossReference)
}
