package pgwire

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // a node's machine need not have the zones

	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/base/lazy"
	"braid/internal/plan/syntax"
)

// settings has a value for each of the definitions. One is never changed, only replaced, so a transaction can keep old ones.
type settings map[string]string

// A definition is one of Postgres's settings. Braid accepts a value only if it acts on it, or
// if ignoring it changes no answer.
type definition struct {
	name, initial string
	// reported says that a client is told its value, and each change.
	reported bool
	// accept gives a value as SHOW spells it. If it is nil, only the initial value is accepted.
	accept func(string) (string, error)
}

const (
	// partialSetting is --allow-partial for a session: an answer now, which may lack a late site's rows. It is off for
	// that reason, so turn it on only where a marked estimate is better than a delay. The gain was not measured. See
	// journal/late-sites.md.
	partialSetting = "braid.allow_partial"
	// fixedTypesSetting fails a statement if a column of its input changes its type before the job has that input. It is for a client that has
	// shaped its target by those types and can start again, as dbt's adapter does. Others would only lose the statement. See journal/bugs/M3461.md.
	fixedTypesSetting = "braid.fixed_types"
	// These are the API's fields of the same names, by which dbt's adapter publishes a model in one step.
	modelSetting, expectedSetting, viewSetting = "braid.model", "braid.expected_table", "braid.expected_view"
	// abandonSetting cancels a write if its client hangs up. It is off since a client that sends the write again would lose the job's
	// work. Turn it on where a client may be killed and started anew, as dbt is. See journal/bugs/M5320.md.
	abandonSetting = "braid.cancel_on_disconnect"
	// These are --priority and --deadline for each of a session's jobs.
	prioritySetting, deadlineSetting = "braid.priority", "braid.deadline"
	// resendSetting lets a client that has lost its connection send its statements again; see resend.go.
	resendSetting   = "braid.resend_id"
	zoneSetting     = "TimeZone"
	timeoutSetting  = "statement_timeout"
	readOnlySetting = "default_transaction_read_only"
	// localReadOnlySetting is what SET TRANSACTION READ ONLY sets.
	localReadOnlySetting = "transaction_read_only"
	maxSetting           = 256
)

var definitions = []definition{
	{partialSetting, "off", false, onOrOff},
	{fixedTypesSetting, "off", false, onOrOff},
	{modelSetting, "", false, modelName},
	{expectedSetting, "", false, anything},
	{viewSetting, "", false, anything},
	{abandonSetting, "off", false, onOrOff},
	{prioritySetting, "0", false, priority},
	{deadlineSetting, "0", false, deadline},
	{resendSetting, "", false, anything},
	{zoneSetting, "UTC", true, zoneName},
	{timeoutSetting, "0", false, duration},
	{"application_name", "", true, anything},
	{"client_encoding", "UTF8", true, oneOf("use UTF8", "UTF8", "UTF-8", "UNICODE", "SQL_ASCII")}, // under the last, a client takes the bytes as they come
	{"client_min_messages", "notice", false, anything},                                            // warnings of missing input are always sent
	{"DateStyle", "ISO, MDY", true, oneOf("dates are read and written only as in 2027-01-31; use ISO", "ISO, MDY", "ISO", "ISO, DMY", "ISO, YMD")},
	{"default_transaction_isolation", "read committed", false, oneOf(errIsolation.Error(), "read committed", "read uncommitted")},
	{"transaction_isolation", "read committed", false, oneOf(errIsolation.Error(), "read committed", "read uncommitted")},
	{readOnlySetting, "off", true, onOrOff},
	{localReadOnlySetting, "off", false, onOrOff},
	{"extra_float_digits", "1", false, anything}, // a float always has the digits that give it back
	{"jit", "off", false, onOrOff},
	{"lock_timeout", "0", false, duration}, // there are no locks
	{"search_path", syntax.Schema, false, anything},
	{"bytea_output", "hex", false, nil},
	{"default_table_access_method", "parquet", false, nil},
	{"idle_in_transaction_session_timeout", "0", false, nil},
	{"in_hot_standby", "off", true, nil},
	{"integer_datetimes", "on", true, nil},
	{"IntervalStyle", "postgres", true, nil},
	{"is_superuser", "off", true, nil},
	{"max_identifier_length", "128", false, nil},
	{"max_index_keys", "32", false, nil},
	{"server_encoding", "UTF8", true, nil},
	{"server_version", "15.0", true, nil},
	{"server_version_num", "150000", false, nil},
	{"standard_conforming_strings", "on", true, nil},
}

var errIsolation = errors.New("each query reads the tables as they are when it starts, so the only isolation level is READ COMMITTED; " +
	"to read one state twice, keep it with CREATE TABLE ... AS")

func define(name string) (definition, error) {
	for _, d := range definitions {
		if strings.EqualFold(d.name, name) {
			return d, nil
		}
	}
	return definition{}, errorf(noSuchObject, "the setting %s is not supported; leave it out", name)
}

// parseSetting gives a setting's name and value as they are kept.
func parseSetting(name, value string) (_, _ string, err error) {
	d, err := define(name)
	if err != nil {
		return "", "", err
	}
	if d.accept == nil {
		d.accept = oneOf("it is always "+d.initial, d.initial)
	}
	kept, err := d.accept(value)
	if len(value) > maxSetting || strings.Contains(value, "\x00") {
		err = fmt.Errorf("a setting has at most %d bytes, and no NUL", maxSetting)
	}
	if err != nil {
		return "", "", errorf(badSetting, "%s cannot be set to %.80q: %v", d.name, value, err)
	}
	return d.name, kept, nil
}

func (s settings) with(name, value string) settings {
	changed := maps.Clone(s)
	changed[name] = value
	return changed
}

// zone is the time zone as a job names it.
func (s settings) zone() string {
	if s[zoneSetting] == "UTC" {
		return ""
	}
	return s[zoneSetting]
}

func (s settings) location() *time.Location {
	location, _ := time.LoadLocation(s.zone()) // zoneName has loaded it
	return location
}

// request has what the settings say of a job.
func (s settings) request(req *api.SubmitRequest) *api.SubmitRequest {
	priority, _ := strconv.ParseInt(s[prioritySetting], 10, 32) // both have been checked
	if deadline, _ := time.ParseDuration(s[deadlineSetting]); deadline > 0 {
		req.Deadline = durationpb.New(deadline)
	}
	req.Priority, req.AllowPartial, req.TimeZone = int32(priority), s[partialSetting] == "on", s.zone()
	req.Model = s[modelSetting]
	return req
}

func modelName(value string) (string, error) {
	_, err := ddl.ParseModel(value)
	return value, err
}

func (s settings) model() ddl.Model {
	model, _ := ddl.ParseModel(s[modelSetting]) // modelName has read it
	return model
}

func priority(value string) (string, error) {
	if _, err := strconv.ParseInt(value, 10, 32); err != nil {
		return "", errors.New("write a whole number")
	}
	return value, nil
}

func deadline(value string) (string, error) {
	if length, err := time.ParseDuration(value); err != nil || length < 0 {
		return "", errors.New("write it as 90s, 45m or 2h, or 0 for none")
	}
	return value, nil
}

func (s settings) timeout() time.Duration {
	limit, _ := time.ParseDuration(strings.TrimSuffix(s[timeoutSetting], "in")) // duration has written it
	return limit
}

func anything(value string) (string, error) { return value, nil }

// oneOf accepts spellings that all mean the first.
func oneOf(otherwise string, spellings ...string) func(string) (string, error) {
	plain := strings.NewReplacer(" ", "", "'", "").Replace
	return func(value string) (string, error) {
		if !slices.ContainsFunc(spellings, func(s string) bool { return strings.EqualFold(plain(s), plain(value)) }) {
			return "", errors.New(otherwise)
		}
		return spellings[0], nil
	}
}

func onOrOff(value string) (string, error) {
	if on, err := oneOf("", "on", "true", "yes", "1")(value); err == nil {
		return on, nil
	}
	return oneOf("it is on or off", "off", "false", "no", "0")(value)
}

var durationForm = lazy.Regexp(`^(\d{1,9}) ?(ms|s|min|h|)$`)

func duration(value string) (string, error) {
	switch parts := durationForm.FindStringSubmatch(value); {
	case parts == nil:
		return "", errors.New("write it as 500ms, 30s, 5min or 1h")
	case strings.Trim(parts[1], "0") == "":
		return "0", nil
	case parts[2] == "":
		return parts[1] + "ms", nil
	default:
		return parts[1] + parts[2], nil
	}
}

// searchPath lists the schemas of the setting of that name. One that does not exist is passed over, as in Postgres.
func (s settings) searchPath() []string {
	return strings.FieldsFunc(s["search_path"], func(r rune) bool { return strings.ContainsRune(`, "'`, r) })
}

var (
	utc = lazy.Regexp(`(?i)^((Etc/)?(UTC|UCT|GMT|Universal|Zulu|Greenwich)|Z|(UTC|GMT|Etc/GMT)?[+-]?0+(:00)?)$`)
	// offset is a whole number of hours. Alone that is east of Greenwich; with a prefix or minutes it is
	// POSIX's, and west. Postgres reads them so, and JDBC turns its sign round to match.
	offset = lazy.Regexp(`(?i)^(UTC|GMT)?([+-]?\d\d?)(:00)?$`)
)

// zoneName gives a zone's name in the tz database, on which Go and DuckDB agree.
func zoneName(value string) (string, error) {
	if utc.MatchString(value) {
		return "UTC", nil
	}
	if parts := offset.FindStringSubmatch(value); parts != nil {
		west, _ := strconv.Atoi(parts[2])
		if parts[1] == "" && parts[3] == "" {
			west = -west
		}
		value = fmt.Sprintf("Etc/GMT%+d", west)
	}
	if _, err := time.LoadLocation(value); err != nil || value == "" || strings.HasPrefix(syntax.Fold(value), "local") {
		return "", errors.New("give a zone's name with its capitals, such as Asia/Kolkata, or a whole number of hours")
	}
	return value, nil
}

// option is one setting in libpq's `options`, where a backslash escapes a space.
var option = lazy.Regexp(`(?:-c\s*|--)([\w.-]+)=((?:\\.|\S)*)`)

// startingSettings takes the settings that a client gives as it connects.
func startingSettings(parameters map[string]string) (settings, error) {
	chosen := settings{}
	for _, d := range definitions {
		chosen[d.name] = d.initial
	}
	options := parameters["options"]
	if rest := strings.TrimSpace(option.ReplaceAllString(options, "")); rest != "" {
		return nil, fmt.Errorf("the option %s is not supported; leave it out", rest)
	}
	var pairs [][2]string
	for _, found := range option.FindAllStringSubmatch(options, -1) {
		pairs = append(pairs, [2]string{strings.ReplaceAll(found[1], "-", "_"), strings.ReplaceAll(found[2], `\`, "")})
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if name != "options" && name != "user" && name != "database" { // the token says who the user is
			pairs = append(pairs, [2]string{name, parameters[name]})
		}
	}
	for _, pair := range pairs {
		name, value, err := parseSetting(pair[0], pair[1])
		if err != nil {
			return nil, err
		}
		chosen[name] = value
	}
	return chosen, nil
}

func (s *session) set(name, value string, local bool) error {
	name, value, err := parseSetting(name, value)
	if err == nil {
		s.change(local, func(old settings) settings { return old.with(name, value) })
	}
	if name == resendSetting {
		s.requests.restart(value)
	}
	return err
}

func (s *session) reset(name string, local bool) error {
	d, err := define(name)
	if err != nil {
		return err
	}
	s.change(local, func(old settings) settings { return old.with(d.name, s.defaults[d.name]) })
	return nil
}

// settingName reads the name in SET, RESET or SHOW.
func (p *parser) settingName() string {
	for phrase, name := range map[string]string{"time zone": zoneSetting, "transaction isolation level": "transaction_isolation", "schema": "search_path", "names": "client_encoding"} {
		if p.take(phrase) {
			return name
		}
	}
	name := p.next()
	for len(name) <= maxSetting && p.take(".") {
		name += "." + p.next()
	}
	return name
}

func parseSet(p *parser) command {
	if p.take("transaction") {
		return parseModes(p, localReadOnlySetting, true)
	}
	if p.take("session characteristics as transaction") {
		return parseModes(p, readOnlySetting, false)
	}
	if p.take("role", "session authorization") {
		p.fail(unsupported, "SET ROLE and SET SESSION AUTHORIZATION are not supported; connect with that user's token")
	}
	local := p.take("local")
	p.take("session")
	name := p.settingName()
	if p.take("to", "="); p.take("default") || name == zoneSetting && p.take("local") {
		return does("SET", func(s *session) error { return s.reset(name, local) })
	}
	value := p.next()
	for len(value) <= maxSetting && !p.done() { // a list, or a number with its sign
		if p.take(",") {
			value += ", "
		}
		value += p.next()
	}
	p.words = nil // any that are left belong to a value that is too long, which set refuses
	return does("SET", func(s *session) error { return s.set(name, value, local) })
}

func parseReset(p *parser) command {
	if p.take("all") {
		return does("RESET", func(s *session) error {
			s.change(false, func(settings) settings { return s.defaults })
			return nil
		})
	}
	name := p.settingName()
	return does("RESET", func(s *session) error { return s.reset(name, false) })
}

func parseShow(p *parser) command {
	if p.take("all") {
		return queryCommand("SELECT name, setting FROM pg_catalog.pg_settings ORDER BY lower(name)")
	}
	if p.take("tables", "databases", "schemas") {
		p.fail(unsupported, `SHOW gives only settings; list tables with \dt in psql, or from information_schema.tables`)
	}
	name := p.settingName()
	return command{givesRows: true, run: func(s *session, _ context.Context) (*result, error) {
		d, err := define(name)
		if err != nil {
			return nil, err
		}
		return &result{tag: "SHOW", rows: textRows(d.name, s.settings[d.name]), left: all}, nil
	}}
}
