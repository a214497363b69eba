package origin

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// No request is sent.
func TestNoWayOfNamingAnEndpointLeadsToAmazon(t *testing.T) {
	const own = "http://127.0.0.1:1"
	const line = "endpoint_url = " + own + "\n"
	for name, c := range map[string]struct{ variable, config, keys, refusal string }{
		"the default, as a profile":  {config: "[profile default]\n" + line},
		"the older variable":         {variable: "AWS_DEFAULT_PROFILE", config: "[profile depot]\n" + line},
		"beside the keys":            {variable: "AWS_PROFILE", keys: "[depot]\n" + line},
		"in capitals":                {config: "[default]\nENDPOINT_URL = " + own},
		"a mistyped profile":         {variable: "AWS_PROFILE", config: "[profile depots]\n" + line, refusal: `no profile "depot"`},
		"a mistyped set of services": {config: "[default]\nservices = own\n", refusal: "[services own]"},
	} {
		t.Run(name, func(t *testing.T) {
			startIdentities(t)
			t.Setenv("AWS_ENDPOINT_URL", "")
			t.Setenv("AWS_CONFIG_FILE", localFiles(t, c.config)[0])
			t.Setenv("AWS_SHARED_CREDENTIALS_FILE", "~/keys")
			if err := os.WriteFile(filepath.Join(os.Getenv("HOME"), "keys"), []byte(c.keys), 0o600); err != nil {
				t.Fatal(err)
			}
			if c.variable != "" {
				t.Setenv(c.variable, "depot")
			}
			got, err := userS3Endpoint()
			if c.refusal == "" && got != own || c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)) {
				t.Errorf("it gives %q and %v", got, err)
			}
		})
	}
}
