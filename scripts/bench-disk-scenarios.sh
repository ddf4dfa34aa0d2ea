# shellcheck shell=bash
# Turns SCENARIO into the settings of bench-hard-disks.sh, whose header lists the scenarios. A variable that is
# already set keeps its value.

# compute_photo_bytes SIZES prints the mean size of a photo with all its renditions.
compute_photo_bytes() {
  # Each size becomes a minimum, a maximum and the deviation of a lognormal distribution.
  tr , '\n' <<<"$1" | sed -E 's/:.*//; s/B//g; /~/!s/$/~0/; s/^([^-]*)~/\1-\1~/; s/[-~]/ /g' |
    numfmt --from=auto --field=1-2 | awk '{ bytes += ($1 + $2) / 2 * exp($3 * $3 / 2) } END { printf "%.0f\n", bytes }'
}

# select_feed sets SIZES, and feed_flags, which are flags of photostore bench.
select_feed() {
  case ${FEED:-} in
  "") : "${SIZES:=12KB~0.5:60,115KB~0.5:25,310KB~0.5:11,1800KB~0.5:4}" ;;
  large-reads)
    : "${SIZES:=20KB~0.7:50,90KB~0.6:30,450KB~0.6:15,1500KB~0.7:5}"
    feed_flags=(--keys 'newest:90,uniform:10' --skew 0.9 --variation 0.25)
    ;;
  small-reads)
    : "${SIZES:=6KB~0.4:45,60KB~0.8:40,250KB~0.8:12,2200KB~0.3:3}"
    feed_flags=(--keys 'newest:95,uniform:5' --skew 1.1 --variation 0.15)
    ;;
  old-photos)
    : "${SIZES:=15KB~0.6:55,150KB~0.5:30,400KB~0.4:10,1600KB~0.6:5}"
    feed_flags=(--keys 'newest:85,uniform:15' --skew 1 --variation 0.2)
    ;;
  *)
    echo "FEED is '$FEED'; expected large-reads, small-reads or old-photos" >&2
    exit 2
    ;;
  esac
}

# select_scenario sets scenario_flags, which are flags of photostore bench.
select_scenario() {
  local base=${SCENARIO%+*} event=${SCENARIO#*+} rate keys=newest:70,uniform:30 ssd_percent=2 log_size_mib=48
  local warmup_seconds=10 seconds=${DURATION_SECONDS:-40} extra_log_size_mib=0
  case $base in
  no-ssd) rate=450 ssd_percent=0 ;;
  ssd) rate=1700 keys=newest ;;
  ssd-cold) rate=1200 ;;
  *) event=unknown ;;
  esac
  case $event in
  "$base") ;;
  burst)
    # The log must hold a burst that exceeds the disks' transfer rate, however few bytes the disks store.
    rate=$((rate * 7 / 10)) extra_log_size_mib=1500 scenario_flags=(--bursts put:5@10s+10s)
    ;;
  repair)
    rate=$((rate * 7 / 10))
    : "${EVENT:=sleep $((warmup_seconds + 5)); kill -KILL \$(list_pids name data-3)}"
    : "${AFTERWARDS:=sum_metrics backfill_bytes_total}"
    ;;
  *)
    echo "SCENARIO is '$SCENARIO'; expected no-ssd, ssd or ssd-cold, optionally followed by +burst or +repair" >&2
    exit 2
    ;;
  esac
  rate=${RATE:-$rate}
  scenario_flags+=(--rate "$rate" --keys "$keys" --skew 0.99 --warmup ${warmup_seconds}s --duration "$seconds"s)
  select_feed
  scenario_flags+=("${feed_flags[@]}")
  : "${DISK_SIZE_MIB:=32768}"
  : "${PHOTOS:=$((ssd_percent > 0 ? 4000 : 1500))}"
  ((${SSD_PERCENT:=$ssd_percent} > 0)) || return 0

  # Of 69 requests, 8 upload one of four renditions and 1 deletes one.
  local middle_photo_count=$((PHOTOS + rate * (warmup_seconds + seconds / 2) * 7 / 69 / 4))
  local ssd_bytes=$((middle_photo_count * $(compute_photo_bytes "$SIZES") * 3 * SSD_PERCENT / 100 / ${DISK_COUNT:-6}))
  log_size_mib=${LOG_SIZE_MIB:-$log_size_mib}
  if ((log_size_mib == 0)); then
    ssd_bytes=$((ssd_bytes + (extra_log_size_mib << 20))) extra_log_size_mib=0
  fi
  : "${FLASH_BYTES:=$((ssd_bytes - (log_size_mib << 20)))}"
  LOG_SIZE_MIB=$((log_size_mib + extra_log_size_mib))
  if ((FLASH_BYTES < 2 ** 20)); then
    echo "a log of $log_size_mib MiB leaves no cache in $ssd_bytes bytes; raise PHOTOS or lower LOG_SIZE_MIB" >&2
    exit 2
  fi
  echo "each node has a cache of $((FLASH_BYTES >> 20)) MiB and a log of $LOG_SIZE_MIB MiB"
  ((LOG_SIZE_MIB > 0)) || unset LOG_SIZE_MIB
}

scenario_flags=()
feed_flags=()
if [ -n "${SCENARIO:-}" ]; then
  select_scenario
fi
