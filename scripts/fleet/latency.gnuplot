# Plots series.tsv and intervals.tsv, which report.sh writes, as SVG on standard output.
set terminal svg size 1100,520 font "sans-serif,13" background "white" noenhanced
set datafile separator tab
set logscale y
set yrange [1:5000]
set autoscale xfix
set xlabel "Seconds"
set ylabel "Latency in each second, ms"
set key below horizontal
set grid ytics
plot "intervals.tsv" every ::1 using 1:(5000) with impulses linecolor "#999999" notitle, \
  "intervals.tsv" every ::1 using 1:(4500):3 with labels right rotate by 90 offset 1,0 notitle, \
  "series.tsv" using 1:4 with lines linecolor "#d55e00" title "PUT p99", \
  250 with lines dashtype 2 linecolor "#d55e00" title "PUT limit", \
  "series.tsv" using 1:3 with lines linecolor "#0072b2" title "GET p99", \
  50 with lines dashtype 2 linecolor "#0072b2" title "GET limit", \
  "series.tsv" using 1:2 with lines linecolor "#009e73" title "GET median"
