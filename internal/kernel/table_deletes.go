package kernel

// This file takes the deleted rows out of a data file of an Iceberg or Delta table, by anti joins.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// A deleteReader serves one task. It checks each file of deletes once, however many data files share it.
type deleteReader struct {
	engine *engine
	cells  map[string]string  // by local path
	keys   map[string]reading // by cell and the keys' IDs
}

func newDeleteReader(e *engine) *deleteReader {
	return &deleteReader{e, map[string]string{}, map[string]reading{}}
}

// A keyJoin has those equality deletes of a data file that compare the same fields.
type keyJoin struct {
	keys []piece.Field
	// readings has each way to read them once, and cells has the files that are read so.
	readings []reading
	cells    map[reading][]string
}

// joins gives the SQL that follows the scan of a data file, which is named stored.
func (d *deleteReader) joins(file *projection, root storedField) (sql string, _ error) {
	var places []string
	byKeys := map[string]*keyJoin{}
	for i, deletes := range file.Deletes {
		cell, err := d.admit(file.Deleted[i], deletes)
		switch {
		case err != nil:
		case deletes.IsVector():
			places = append(places, fmt.Sprintf("SELECT pos FROM read_csv(%s, columns = {pos: 'BIGINT'}, header = false, auto_detect = false, hive_partitioning = false)", sqltext.Quote(cell)))
		case deletes.Path != "":
			places = append(places, fmt.Sprintf("SELECT pos %s WHERE file_path = %s", ownRows(cell), sqltext.Quote(deletes.Path)))
		default:
			err = d.addKeys(byKeys, cell, deletes.Keys)
		}
		if err != nil {
			return "", fmt.Errorf("its deletes in %s: %w", deletes.Name, err)
		}
	}
	if len(places) > 0 {
		sql = " ANTI JOIN (" + strings.Join(places, " UNION ALL ") + ") AS deleted ON deleted.pos = stored.file_row_number"
	}
	for i, name := range slices.Sorted(maps.Keys(byKeys)) {
		sql += byKeys[name].sql(fmt.Sprint("deleted", i), file, root)
	}
	return sql, nil
}

func (d *deleteReader) admit(path string, deletes piece.Deletes) (string, error) {
	if cell, known := d.cells[path]; known {
		return cell, nil
	}
	cells, err := d.engine.admit([]string{path})
	if err != nil {
		return "", err
	}
	if d.cells[path] = cells[0]; !deletes.IsVector() {
		err = footersOf(d.engine.db).checkPages(cells[0], Query)
	}
	return cells[0], err
}

func (d *deleteReader) addKeys(byKeys map[string]*keyJoin, cell string, keys []piece.Field) (err error) {
	name := fmt.Sprint(keys)
	r, known := d.keys[cell+name]
	if !known {
		if r, err = d.readingOfKeys(cell, keys); err != nil {
			return err
		}
		d.keys[cell+name] = r
	}
	if byKeys[name] == nil {
		byKeys[name] = &keyJoin{keys: keys, cells: map[reading][]string{}}
	}
	j := byKeys[name]
	if j.cells[r] == nil {
		j.readings = append(j.readings, r)
	}
	j.cells[r] = append(j.cells[r], cell)
	return nil
}

func (d *deleteReader) readingOfKeys(cell string, keys []piece.Field) (r reading, err error) {
	footer, err := footersOf(d.engine.db).ask(cell, storedFields)
	if err != nil {
		return r, err
	}
	root, _ := parseStored(footer)
	p := projection{TableFile: &TableFile{TableFile: piece.TableFile{Schema: &piece.Schema{ByID: true}}}, byID: root.hasIDs()}
	r.selected = join(keys, func(i int, key piece.Field) string { return fmt.Sprint(p.key(key, root), " AS key", i) })
	r.aliases, r.footer = root.aliases(), fmt.Sprintf("%q", footer)
	if p.lacked != "" { // read as NULL, it would delete the rows whose key is NULL
		err = errorf(Query, "the file lacks %q, by which it deletes; roll the table back to before it was added", p.lacked)
	}
	return r, cmp.Or(err, p.err)
}

func (j *keyJoin) sql(alias string, file *projection, root storedField) string {
	var scans, equal []string
	for _, r := range j.readings {
		scans = append(scans, fmt.Sprintf("SELECT %s FROM read_parquet(%s, hive_partitioning = false) AS keys(%s)", r.selected, sqltext.List(j.cells[r]), r.aliases))
	}
	for i, key := range j.keys {
		equal = append(equal, fmt.Sprintf("%s.key%d IS NOT DISTINCT FROM (%s)", alias, i, file.key(key, root)))
	}
	return fmt.Sprintf(" ANTI JOIN (%s) AS %s ON %s", strings.Join(scans, " UNION ALL "), alias, strings.Join(equal, " AND "))
}

// key unwraps a nested key, so that a NULL struct and a NULL field in it are equal.
func (p *projection) key(key piece.Field, root storedField) string {
	sql, _ := p.member(key, root, columnAt)
	for ; len(key.Fields) > 0; key = key.Fields[0] {
		sql = "struct_extract_at(" + sql + ", 1)"
	}
	return sql
}
