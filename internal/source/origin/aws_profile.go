package origin

// This file finds a user's S3 endpoint wherever AWS's own tools would. One that is overlooked sends the requests,
// and perhaps the rows, that were meant for a private store to Amazon.

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"gopkg.in/ini.v1"
)

func awsProfile() string {
	return cmp.Or(os.Getenv("AWS_PROFILE"), os.Getenv("AWS_DEFAULT_PROFILE"), "default")
}

// awsFile is the path that a variable gives, or else that of a file in ~/.aws.
func awsFile(variable, name string) string {
	path := cmp.Or(os.Getenv(variable), "~/.aws/"+name)
	if rest, inHome := strings.CutPrefix(path, "~/"); inHome {
		home, _ := os.UserHomeDir()
		return filepath.Join(home, rest)
	}
	return path
}

func readAWSFile(variable, name string) (*ini.File, error) {
	file, err := ini.LoadSources(ini.LoadOptions{Loose: true, AllowNestedValues: true, InsensitiveKeys: true}, awsFile(variable, name))
	if err != nil { // its text may quote a line with a secret
		return nil, fmt.Errorf("%s cannot be read as AWS's configuration; correct it, or set $%s", awsFile(variable, name), variable)
	}
	return file, nil
}

func userS3Endpoint() (string, error) {
	if given := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")); given != "" {
		return given, nil
	}
	config, badConfig := readAWSFile("AWS_CONFIG_FILE", "config")
	keys, badKeys := readAWSFile("AWS_SHARED_CREDENTIALS_FILE", "credentials")
	if err := cmp.Or(badConfig, badKeys); err != nil {
		return "", err
	}
	name := awsProfile()
	if name != "default" && !keys.HasSection(name) && !config.HasSection("profile "+name) {
		return "", fmt.Errorf("AWS's configuration has no profile %q, so its endpoint is not known; correct $AWS_PROFILE, or set $AWS_ENDPOINT_URL", name)
	}
	setting := func(key string) string {
		value := cmp.Or(keys.Section(name).Key(key).String(), config.Section("profile "+name).Key(key).String())
		if name == "default" {
			return cmp.Or(value, config.Section(name).Key(key).String())
		}
		return value
	}
	services := setting("services")
	if services != "" && !config.HasSection("services "+services) {
		return "", fmt.Errorf("the profile %q names [services %s], which AWS's configuration lacks; add that, or set $AWS_ENDPOINT_URL", name, services)
	}
	var forS3 string
	for _, line := range config.Section("services " + services).Key("s3").NestedValues() {
		if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "endpoint_url" {
			forS3 = strings.TrimSpace(value)
		}
	}
	return cmp.Or(forS3, setting("endpoint_url"), "https://s3.amazonaws.com"), nil
}
