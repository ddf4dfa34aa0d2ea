package ring_test

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"

	"photostore/internal/cluster/ring"
)

func TestSpellingsOfALabelAreEqual(t *testing.T) {
	for label, spellings := range map[string][]string{
		"rack-1": {
			"rack-1 ", "rack-1\r", "\track-1\n", "RACK-1", "Rack 1", "rack_1", "rack1", `"rack-1"`, "rack-l",
			"\ufeffrack-1", "ra\u200bck-1", "rack\u00ad-1", "rack-1\u00a0", "rack-1\u3164", "rack-1\u2800",
			"\u202erack-1", "rack-1\x00", "rack\u20131", "rack\u22121", "ｒａｃｋ－１", "r\u0430\u0441k-1",
			"rack-¹", "rack-1\ufe0f", "R\u0391C\u212a-1", "rack-01", "rack001", "rack-O1",
		},
		"hel-1":        {"hel-01", "HEL001", "hel-O1"},
		"oslo-2":       {"oslo-02"},
		"pool1-rail-3": {"pool01-rail-03"},
		"hel-10":       {"HEL-1O", "hel10", "hel-1\u200d0", "\u041d\u0415L-10"},
		"hämeenlinna":  {"HÄMEENLINNA", "ha\u0308meenlinna", "hameenlinna"},
		"стойка-1":     {"СТОЙКА-1", "Стойка 1", "cт\u006fйка-1"},
		"r1-2":         {"r1 2", "r1.2", "r1\u20112", "r1 - 2", "r01-02"},
		"":             {" ", "\r", "\u200b", `""`},
	} {
		for _, spelling := range spellings {
			assert.Equal(t, ring.FoldLabel(label), ring.FoldLabel(spelling), "%+q", spelling)
		}
	}
}

func TestDifferentLabelsStayDifferent(t *testing.T) {
	labelsByForm := map[string]string{}
	for _, label := range strings.Fields(
		"rack-1 rack-2 rack-11 rack-1-11 rack-11-1 rack-111 10.0.1.11 10.0.11.1 row-i row-j row-l row-m row-rn " +
			"rack rack-0 rack-10 rack-100 rack-101 " +
			"eu-north-1a eu-north-1b 東京-1 大阪-1 стойка-б стойка-в कि की 🍎 🍌") {
		assert.NotContains(t, labelsByForm, ring.FoldLabel(label), label)
		labelsByForm[ring.FoldLabel(label)] = label
	}
}

func FuzzFoldLabel(f *testing.F) {
	f.Add("Rack 1")
	f.Add("ст\u200bойка\xff")
	f.Fuzz(func(t *testing.T, label string) {
		folded := ring.FoldLabel(label)
		assert.True(t, utf8.ValidString(folded))
		assert.Equal(t, folded, ring.FoldLabel("\ufeff "+label+"\r"))
	})
}
