package client

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"sigs.k8s.io/yaml"

	"braid/internal/base/pki"
)

// A Profile is all that a client needs to reach a cluster. It holds a secret.
type Profile struct {
	// Site is where the client loads and seals data.
	Site string `json:"site"`
	// Addresses are nodes, as host:port. The client uses any one that answers.
	Addresses []string `json:"addresses"`
	// Authority is the cluster's certificate authority, as PEM.
	Authority string `json:"authority"`
	Token     string `json:"token"`
}

// ProfileEnv names the environment variable that holds a profile's path.
const ProfileEnv = "BRAID_PROFILE"

// DefaultProfilePath is $BRAID_PROFILE, or else braid/profile.yaml in the
// user's configuration folder.
func DefaultProfilePath() string {
	if path := os.Getenv(ProfileEnv); path != "" {
		return path
	}
	dir, err := os.UserConfigDir()
	if err != nil {
		dir = "."
	}
	return filepath.Join(dir, "braid", "profile.yaml")
}

// ReadProfile reads what Write wrote.
func ReadProfile(path string) (Profile, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return Profile{}, fmt.Errorf("no profile at %s: ask an operator for one, and name it with --profile or $%s", path, ProfileEnv)
	} else if err != nil {
		return Profile{}, fmt.Errorf("read profile: %w", err)
	}
	var p Profile
	if err := yaml.UnmarshalStrict(text, &p); err != nil {
		for errors.Unwrap(err) != nil { // the outer errors speak of JSON
			err = errors.Unwrap(err)
		}
		return Profile{}, fmt.Errorf("%s is not a profile, as `braid user add` writes them: %w", path, err)
	}
	return p, nil
}

// Write saves the profile as YAML that only its owner can read. It survives a power cut, since its token may be the only one.
func (p Profile) Write(path string) error {
	text, err := yaml.Marshal(p)
	if err != nil {
		return err
	}
	return pki.WriteSecret(path, text)
}

// NewToken draws a user's secret.
func NewToken() string { return "braid_" + rand.Text() }

// HashToken is the form in which a cluster keeps a token. A token has 130
// random bits, so a slow hash would add nothing.
func HashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}
