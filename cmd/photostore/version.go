package main

import (
	"fmt"
	"photostore/internal/cluster/model"
	"runtime"
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// formatVersion returns the release, the commit if the build recorded one, and the toolchain.
func formatVersion() string {
	version := model.Release
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				version += fmt.Sprintf("+%.12s", setting.Value)
			}
		}
	}
	return fmt.Sprintf("photostore %s %s %s/%s", version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func registerBuildMetric(registry prometheus.Registerer) {
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "photostore_build_info", Help: "Always 1. The label is the release of this process.",
		ConstLabels: prometheus.Labels{"release": model.Release},
	}).Set(1)
}
