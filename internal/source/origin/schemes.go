package origin

import (
	"fmt"
	"regexp"
	"strings"
)

const s3Scheme, gcsScheme, azureScheme = "s3://", "gs://", "abfss://"

// storeSchemes gives Hadoop's several schemes for a store one spelling.
var storeSchemes = map[string]string{
	"s3": s3Scheme, "s3a": s3Scheme, "s3n": s3Scheme, "gs": gcsScheme,
	"abfss": azureScheme, "abfs": azureScheme, "wasbs": azureScheme, "wasb": azureScheme,
}

// cutScheme gives no scheme unless the location is in a store.
func cutScheme(location string) (scheme, rest string) {
	name, rest, found := strings.Cut(location, "://")
	if !found {
		return "", ""
	}
	return storeSchemes[strings.ToLower(name)], rest
}

// InStore reports whether a location is in a store, and not a path.
func InStore(location string) bool {
	scheme, _ := cutScheme(location)
	return scheme != ""
}

// azureName has a container, an account, the cloud's domain, and the rest. The hosts dfs and blob serve the same blobs.
var azureName = regexp.MustCompile(`(?s)^([^@/]+)@([a-z0-9]+)\.(?:dfs|blob)\.([a-z0-9.-]+)(/.*)?$`)

func cleanInStore(scheme, rest string) (string, error) {
	if scheme != azureScheme {
		return scheme + rest, nil
	}
	if !azureName.MatchString(rest) {
		return "", fmt.Errorf("%q names no account: write abfss://CONTAINER@ACCOUNT.dfs.core.windows.net/PREFIX", scheme+rest)
	}
	return scheme + azureName.ReplaceAllString(rest, "$1@$2.dfs.$3$4"), nil
}
