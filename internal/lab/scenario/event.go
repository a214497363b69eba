package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
)

// A Kind is what an event does. Its value is the event's key in YAML.
type Kind string

// The kinds of event.
const (
	Reshape Kind = "link"
	Kill    Kind = "kill"
	Pause   Kind = "pause"
	Wipe    Kind = "wipe"
	Rewind  Kind = "rewind"
	Corrupt Kind = "corrupt"
	Cut     Kind = "cut"
	Cancel  Kind = "cancel"
	Retry   Kind = "retry"
)

// An Event is something that happens during the night. Exactly one of the
// fields that are named after a Kind is set.
type Event struct {
	At time.Duration `yaml:"at"`
	// For is how long a fault lasts; nil means for good.
	For *time.Duration `yaml:"for,omitempty"`

	Link   []piece.Site `yaml:"link,omitempty,flow"`
	Mbps   *float64     `yaml:"mbps,omitempty"`
	OneWay bool         `yaml:"one_way,omitempty"`

	Kill    string `yaml:"kill,omitempty"`
	Pause   string `yaml:"pause,omitempty"`
	Wipe    string `yaml:"wipe,omitempty"`
	Rewind  string `yaml:"rewind,omitempty"`
	Corrupt string `yaml:"corrupt,omitempty"`
	Cut     string `yaml:"cut,omitempty"`
	Cancel  string `yaml:"cancel,omitempty"`
	Retry   string `yaml:"retry,omitempty"`
}

// ParseEvent reads one event as a person types it: "kill: hamburg/3, for: 15s".
func ParseEvent(text string) (Event, error) {
	if text = strings.TrimSpace(text); !strings.HasPrefix(text, "{") {
		text = "{" + text + "}"
	}
	var event Event
	if err := decodeStrictly([]byte(text), &event); err != nil {
		return Event{}, fmt.Errorf("read the event %s: %w", text, err)
	}
	return event, nil
}

func (e Event) targets() map[Kind]string {
	targets := map[Kind]string{
		Kill: e.Kill, Pause: e.Pause, Wipe: e.Wipe, Rewind: e.Rewind, Corrupt: e.Corrupt,
		Cut: e.Cut, Cancel: e.Cancel, Retry: e.Retry,
	}
	if e.Link != nil {
		targets[Reshape] = fmt.Sprint(e.Link)
	}
	maps.DeleteFunc(targets, func(_ Kind, target string) bool { return target == "" })
	return targets
}

// What returns the kind of a checked event, and the node, site, link or job that it acts on.
func (e Event) What() (Kind, string) {
	for kind, target := range e.targets() {
		return kind, target
	}
	return "", ""
}

// CheckEvent says why the event cannot happen in this scenario, if it cannot.
func (s *Scenario) CheckEvent(e Event) error {
	if kinds := slices.Sorted(maps.Keys(e.targets())); len(kinds) != 1 {
		return fmt.Errorf("an event does exactly one thing, such as link, kill or cut; this one does %v", kinds)
	}
	switch kind, target := e.What(); kind {
	case Reshape:
		if len(e.Link) != 2 || !s.HasSite(e.Link[0]) || !s.HasSite(e.Link[1]) || e.Link[0] == e.Link[1] {
			return fmt.Errorf("link: %s is not a pair of listed sites", target)
		}
		if e.Mbps == nil || *e.Mbps < 0 {
			return fmt.Errorf("link: %s needs mbps, 0 or more", target)
		}
	case Cut:
		if !s.HasSite(piece.Site(target)) {
			return fmt.Errorf("cut: there is no site %s", target)
		}
	case Cancel, Retry:
		if !s.hasJob(target) {
			return fmt.Errorf("%s: there is no job %s", kind, target)
		}
	default:
		if len(s.Nodes(target)) == 0 {
			return fmt.Errorf("%s: %s is neither a site nor a node (site/N, from 0)", kind, target)
		}
	}
	return nil
}
