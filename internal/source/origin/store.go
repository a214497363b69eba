package origin

// This file says how a node or a user reaches a store. Nothing here asks a metadata service unless Ambient is set.

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// identityLimit ends a request for credentials well before stallLimit would, so that the error names that request.
const identityLimit = 15 * time.Second

// A Store is a bucket, or a part of one, and the way to reach it. Without credentials, requests are anonymous.
type Store struct {
	// Prefix is like s3://logs, gs://logs/depot or abfss://logs@account.dfs.core.windows.net/depot.
	Prefix string `json:"prefix"`
	// Endpoint is like https://s3.example.net:9000. Google's and Azure's public clouds need none.
	Endpoint string `json:"endpoint"`
	Region   string `json:"region,omitempty"`
	// For Azure, SecretKey alone is the account's key.
	AccessKey string `json:"access_key,omitempty"`
	SecretKey string `json:"secret_key,omitempty"`
	// RoleARN is an S3 role that is assumed with the keys, or with the web identity in TokenFile.
	RoleARN    string `json:"role_arn,omitempty"`
	ExternalID string `json:"external_id,omitempty"`
	TokenFile  string `json:"token_file,omitempty"`
	// IdentityEndpoint is the STS for a role. With Ambient, it stands in for whichever service would give S3's keys.
	IdentityEndpoint string `json:"identity_endpoint,omitempty"`
	// KeyFile has the JSON key of a Google service account.
	KeyFile string `json:"key_file,omitempty"`
	// SASToken is Azure's shared access signature.
	SASToken string `json:"sas_token,omitempty"`
	// Ambient uses the identity that the cloud gives the machine or the pod, so that no key is stored. It is off because
	// it asks the cloud's metadata service, and that identity may reach more than braid should. Turn it on where the
	// identity was made for braid. See journal/stores.md.
	Ambient bool `json:"ambient_credentials,omitempty"`

	userKeys *credentials.Credentials
}

// Open checks the store's fields, and sends no request.
func (s Store) Open() (*Bucket, error) {
	top, err := Clean(s.Prefix)
	scheme, _ := cutScheme(s.Prefix)
	if err != nil && scheme == azureScheme {
		return nil, fmt.Errorf("prefix: %w", err)
	} else if err != nil || scheme == "" {
		return nil, fmt.Errorf("prefix: %q names no bucket: write s3://BUCKET or s3://BUCKET/PREFIX, or the like with gs:// or abfss://", s.Prefix)
	}
	if err := s.checkFields(scheme); err != nil {
		return nil, err
	}
	// It suits every cloud, since it does not unpack an object that is stored with Content-Encoding: gzip.
	transport, err := minio.DefaultTransport(!strings.HasPrefix(s.Endpoint, "http:"))
	if err != nil {
		return nil, fmt.Errorf("endpoint: %w", err)
	}
	b := &Bucket{top: top}
	switch scheme {
	case gcsScheme:
		b.client, err = s.openGCS(transport)
	case azureScheme:
		b.client, err = s.openAzure(top, transport)
	default:
		b.client, err = s.openS3(transport)
	}
	return b, err
}

// checkFields refuses credentials that would be ignored.
func (s Store) checkFields(scheme string) error {
	for _, field := range [][2]string{{"endpoint", s.Endpoint}, {"identity_endpoint", s.IdentityEndpoint}} {
		if field[1] != "" && !isPlainURL(field[1]) {
			return fmt.Errorf("%s: write it like https://s3.example.net:9000", field[0])
		}
	}
	forS3 := s.AccessKey + s.RoleARN + s.ExternalID + s.TokenFile
	switch {
	case s.Ambient && forS3+s.SecretKey+s.KeyFile+s.SASToken != "":
		return errors.New("ambient_credentials: leave out the store's other credentials")
	case scheme == s3Scheme && s.KeyFile+s.SASToken != "":
		return errors.New("key_file, sas_token: an s3:// store takes keys, a role_arn or ambient_credentials")
	case scheme == gcsScheme && forS3+s.IdentityEndpoint+s.SecretKey+s.SASToken != "":
		return errors.New("a gs:// store takes only a key_file or ambient_credentials")
	case scheme == azureScheme && (forS3+s.IdentityEndpoint+s.KeyFile != "" || s.SecretKey != "" && s.SASToken != ""):
		return errors.New("an abfss:// store takes only a secret_key, a sas_token or ambient_credentials")
	}
	return nil
}

// isPlainURL refuses a user and a query too, since errors show the URL.
func isPlainURL(uri string) bool {
	u, err := url.Parse(uri)
	return err == nil && (u.Scheme == "https" || u.Scheme == "http") && u.Host != "" && u.User == nil && u.RawQuery == ""
}

// OpenAsUser reaches a location with the variables and files of its cloud's own tools.
func OpenAsUser(location string) (*Bucket, error) {
	s := Store{Prefix: location}
	var lacking string
	switch scheme, _ := cutScheme(location); scheme {
	case gcsScheme:
		if s.Endpoint, s.KeyFile = os.Getenv("STORAGE_EMULATOR_HOST"), os.Getenv("GOOGLE_APPLICATION_CREDENTIALS"); s.Endpoint+s.KeyFile == "" {
			lacking = "$GOOGLE_APPLICATION_CREDENTIALS"
		}
	case azureScheme:
		s.Endpoint = os.Getenv("AZURE_STORAGE_SERVICE_ENDPOINT")
		if s.SecretKey, s.SASToken = os.Getenv("AZURE_STORAGE_KEY"), os.Getenv("AZURE_STORAGE_SAS_TOKEN"); s.SecretKey+s.SASToken == "" {
			lacking = "$AZURE_STORAGE_KEY or $AZURE_STORAGE_SAS_TOKEN"
		}
	default:
		var err error
		if s.Endpoint, err = userS3Endpoint(); err != nil {
			return nil, err
		}
		// Not the profile's region, which need not be the bucket's. Without one, the library asks the store.
		s.Region = cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
		s.userKeys = credentials.NewChainCredentials([]credentials.Provider{new(credentials.EnvAWS),
			&credentials.FileAWSCredentials{Filename: awsFile("AWS_SHARED_CREDENTIALS_FILE", "credentials"), Profile: awsProfile()}})
	}
	if ambient, _ := strconv.ParseBool(os.Getenv("BRAID_AMBIENT_CREDENTIALS")); ambient {
		return Store{Prefix: location, Endpoint: s.Endpoint, Region: s.Region, Ambient: true}.Open()
	}
	bucket, err := s.Open()
	if err == nil && lacking != "" {
		err = fmt.Errorf("there are no credentials for %s; set %s, or BRAID_AMBIENT_CREDENTIALS=true for your login or this machine's identity", location, lacking)
	}
	return bucket, err
}
