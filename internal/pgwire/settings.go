package pgwire

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// settings are what clients are told of the server. They cannot be changed.
var settings = map[string]string{
	"server_version": "15.0", "server_encoding": "UTF8", "client_encoding": "UTF8", "DateStyle": "ISO, MDY",
	"IntervalStyle": "postgres", "TimeZone": "UTC", "standard_conforming_strings": "on", "integer_datetimes": "on",
}

var utc = regexp.MustCompile(`(?i)^((Etc/)?(UTC|UCT|GMT|Universal|Zulu|Greenwich)|Z|(UTC|GMT|Etc/GMT)?[+-]?0+(:00)?|DEFAULT|LOCAL)$`)

// choices are the settings that a client can change.
type choices struct {
	allowPartial bool
}

// set applies a client's setting, or checks that ignoring it is harmless.
func (c *choices) set(name, value string) error {
	if !strings.EqualFold(name, partialSetting) {
		return checkSetting(name, value)
	}
	switch strings.ToLower(value) {
	case "on", "true", "yes", "1":
		c.allowPartial = true
	case "off", "false", "no", "0", "default":
		c.allowPartial = false
	default:
		return fmt.Errorf("%s is on or off, and cannot be %s", partialSetting, value)
	}
	return nil
}

// checkSetting accepts a client's setting only if ignoring it changes no answer. Under
// another time zone, for one, the same SQL would put rows in other days.
func checkSetting(name, value string) error {
	switch strings.ToLower(name) {
	case "application_name", "extra_float_digits", "client_min_messages":
	case "datestyle":
		if !strings.Contains(strings.ToUpper(value), "ISO") {
			return fmt.Errorf("the date style %s cannot be set, as dates are read and written only as in 2027-01-31; use ISO", value)
		}
	case "client_encoding":
		// Under SQL_ASCII a client takes the bytes as they come.
		if !slices.Contains([]string{"UTF8", "UTF-8", "UNICODE", "SQL_ASCII"}, strings.ToUpper(strings.Trim(value, "'"))) {
			return fmt.Errorf("the encoding %s cannot be set; use UTF8", value)
		}
	case "timezone", "time zone":
		if !utc.MatchString(value) {
			return fmt.Errorf("the time zone %s cannot be set, as every job runs in UTC; connect with the time zone UTC (for psql, PGTZ=UTC), and convert in the query with AT TIME ZONE", value)
		}
	case "search_path":
		if !slices.Contains(strings.FieldsFunc(value, func(r rune) bool { return strings.ContainsRune(`, "'`, r) }), "public") {
			return fmt.Errorf("the search path %s cannot be set, as all tables are in the schema public; leave it out", value)
		}
	default:
		return fmt.Errorf("the setting %s is not supported; leave it out", name)
	}
	return nil
}

// option is one setting in libpq's `options`, where a backslash escapes a space.
var option = regexp.MustCompile(`(?:-c\s*|--)([\w.-]+)=((?:\\.|\S)*)`)

// start takes the settings that a client gives as it connects.
func (c *choices) start(parameters map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		var err error
		switch value := parameters[name]; name {
		case "user", "database": // the token says who the user is
		case "options":
			err = c.setOptions(value)
		default:
			err = c.set(name, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *choices) setOptions(options string) error {
	if rest := strings.TrimSpace(option.ReplaceAllString(options, "")); rest != "" {
		return fmt.Errorf("the option %s is not supported; leave it out", rest)
	}
	for _, pair := range option.FindAllStringSubmatch(options, -1) {
		if err := c.set(strings.ReplaceAll(pair[1], "-", "_"), strings.ReplaceAll(pair[2], `\`, "")); err != nil {
			return err
		}
	}
	return nil
}
