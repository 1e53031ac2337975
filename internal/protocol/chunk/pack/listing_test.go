package pack

import "testing"

// Otherwise an output could hold two files of one name, and the second would replace the first when it is saved.
func TestAListingRefusesANameThatIsRepeatedOrOutOfOrder(t *testing.T) {
	for name, sound := range map[string]bool{"a": false, "b": false, "c": true} {
		l := newListing()
		if err := l.add("b", 0, nil); err != nil || (l.add(name, 0, nil) == nil) != sound {
			t.Errorf("%q after \"b\" is judged wrongly (%v)", name, err)
		}
	}
}
