package watch

import (
	"fmt"

	"braid/internal/decide/job/rules"
)

// regionIsDown says why a stage waits, if too few of the sites at which its rows must stay are up.
func regionIsDown(view *rules.View, st *rules.Stage) (why string) {
	spec, live := st.Spec(), view.Live()
	switch {
	case st.IsOutput() && spec.PartRegion.Restricts() && (live&^st.PartsBarred()).Len() < view.Copies():
		return fmt.Sprintf("%v, and fewer than two of those sites are up to keep the output", spec.PartRegion)
	case st.IsFinal():
		return ""
	case spec.Region.Restricts() && live&^st.Barred() == 0:
		return fmt.Sprintf("%v, and none of those sites is up to %s", spec.Region, spec.Title)
	}
	for _, earlier := range st.Sources() {
		if cannot := st.CannotMap(earlier); cannot != 0 && live&^cannot == 0 {
			return fmt.Sprintf("none of the sites that may hold the input of %q is up", spec.Title)
		}
	}
	return ""
}
