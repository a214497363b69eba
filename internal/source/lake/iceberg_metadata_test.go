package lake

import (
	"fmt"
	"strings"
	"testing"

	"braid/internal/source/origin"
)

func TestNoIcebergMetadataThatMayBeTheNewestIsPassedOver(t *testing.T) {
	const draft = "12345678-7026-4e79-81be-64bd76c43a11"
	empty := strings.Replace(fmt.Sprintf(icebergHead, `"long"`), `"current-snapshot-id": 1`, `"current-snapshot-id": -1`, 1)
	for _, c := range []struct{ name, content, want string }{
		{"00003-repaired.metadata.json", empty, "00003-repaired.metadata.json may be the table's present state"},
		{"v3.1.metadata.json", empty, "v3.1.metadata.json may be"},
		{"final.gz.metadata.json", empty, "final.gz.metadata.json may be"},
		{hintName, "3\n", `names the version "3"`},
		{hintName, "v3.metadata.json", `names the version "v3"`},
		{hintName, draft, `names the version "` + draft},

		{draft + ".metadata.json", empty, "<nil>"},
		{".v3.metadata.json", empty, "<nil>"},
		{hintName, "2", "<nil>"},
		{hintName, "1", "<nil>"},
		{hintName, "", "<nil>"},
	} {
		_, _, err := list(t, origin.Iceberg, map[string]string{"metadata/v2.metadata.json": empty, "metadata/" + c.name: c.content})
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s with %.20q: got %v, want %s", c.name, c.content, err, c.want)
		}
	}
}
