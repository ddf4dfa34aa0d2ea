#!/usr/bin/env bash
# Starts one data node for each disk that is mounted at /srv/photostore/NN. It divides the host's memory, and the SSD
# at /srv/photostore/flash if there is one, among them. It formats nothing, and may be repeated. See docs/deploy.md.
#
# Usage: [MEMORY=SIZE] [DAILY_SSD_WRITES=SIZE] deploy/set-up-disks.sh [--dry-run]
#   MEMORY            Memory for all data nodes together, such as 192Gi. The default is 3/4 of the host's.
#   DAILY_SSD_WRITES  Bytes that all caches may write in a day, such as 20T. The default is the size of the SSD.
#   ROOT              Directory that replaces / in the paths that this script reads and writes, for tests.
set -euo pipefail
shopt -s nullglob
readonly root=${ROOT:-}
readonly drop_in=$root/etc/systemd/system/photostore-data@.service.d/disks.conf
readonly flash_directory=/srv/photostore/flash
readonly mib=$((1 << 20))
# These are the minimum of --memory, the value that docs/sizing.md recommends, and the default of --log-size.
readonly min_node_mib=256 max_node_mib=2048 log_mib=1024
# A node needs 33 bytes beyond --memory for each blob. A full disk has one blob for each 750 KB of its size.
readonly disk_bytes_per_catalog_byte=$((750000 / 33))

exit_with_error() {
	echo "$0: $*" >&2
	exit 1
}

# read_size MOUNT_POINT prints the size of the file system in bytes.
read_size() {
	findmnt --first-only --noheadings --bytes --output SIZE --mountpoint "$root$1" ||
		exit_with_error "$1 is not a mount point; mount its disk, or remove the directory"
}

# parse_size VARIABLE prints the value of the variable in bytes.
parse_size() {
	[[ ${!1} =~ ^[0-9.]+([KMGT]i?)?B?$ ]] || exit_with_error "$1 is \"${!1}\", expected a size such as 192Gi or 20T"
	numfmt --from=auto "${!1%B}"
}

[[ $* == "" || $* == --dry-run ]] || exit_with_error "the arguments are \"$*\", expected none or --dry-run"
grep --quiet '^HOST_ADDRESS=.' "$root/etc/photostore/cluster.env" ||
	exit_with_error "/etc/photostore/cluster.env does not set HOST_ADDRESS; follow docs/deploy.md"

units=() directories=() catalog_bytes=0
for directory in "$root"/srv/photostore/[0-9]*; do
	number=${directory##*/}
	[[ $number == [0-9][0-9] ]] || exit_with_error "the name of $directory must have two digits, which select its ports"
	disk_bytes=$(read_size "/srv/photostore/$number")
	catalog_bytes=$((catalog_bytes + disk_bytes / disk_bytes_per_catalog_byte))
	units+=("photostore-data@$number") directories+=("$directory")
done
readonly disk_count=${#units[@]}
((disk_count > 0)) || exit_with_error "no disk is mounted at /srv/photostore/NN"

: "${MEMORY:=$(($(getconf _PHYS_PAGES) * $(getconf PAGE_SIZE) * 3 / 4))}"
memory_bytes=$(parse_size MEMORY)
node_mib=$(((memory_bytes - catalog_bytes) / disk_count / mib))
((node_mib >= min_node_mib)) || exit_with_error "MEMORY is $((memory_bytes / mib)) MiB, and $disk_count full disks" \
	"need at least $((catalog_bytes / mib + 1 + disk_count * min_node_mib)) MiB"
settings=("Environment=PHOTOSTORE_DATA_MEMORY=$((node_mib < max_node_mib ? node_mib : max_node_mib))MiB")

if [[ -d $root$flash_directory ]]; then
	ssd_bytes=$(read_size $flash_directory)
	: "${DAILY_SSD_WRITES:=$ssd_bytes}"
	daily_write_bytes=$(parse_size DAILY_SSD_WRITES)
	cache_mib=$((ssd_bytes * 9 / 10 / disk_count / mib - log_mib)) write_limit_mib=$((daily_write_bytes / disk_count / mib))
	((cache_mib > 0)) || exit_with_error "the SSD has $((ssd_bytes / mib)) MiB, too few for $disk_count logs of $log_mib MiB"
	((write_limit_mib > 0)) || exit_with_error "DAILY_SSD_WRITES is $DAILY_SSD_WRITES, less than 1 MiB for each disk"
	settings+=(
		"ReadWritePaths=-$flash_directory"
		"Environment=PHOTOSTORE_FLASH_DIR=$flash_directory/%i"
		"Environment=PHOTOSTORE_FLASH_SIZE=${cache_mib}MiB"
		"Environment=PHOTOSTORE_FLASH_WRITE_LIMIT=${write_limit_mib}MiB"
		"Environment=PHOTOSTORE_LOG_DIR=$flash_directory/log-%i"
	)
	directories+=("$root$flash_directory")
fi

content=$(printf '%s\n' "# set-up-disks.sh wrote this file for $disk_count disks, and replaces it." '[Service]' "${settings[@]}")
echo "$content"
[[ $* != --dry-run ]] || exit 0

if [[ -e $drop_in && $(<"$drop_in") != "$content" ]]; then
	echo "The settings have changed. Nodes that are already running keep their former shares until you restart them." >&2
fi
chown photostore "${directories[@]}"
mkdir --parents "${drop_in%/*}"
echo "$content" >"$drop_in"
systemctl daemon-reload
systemctl enable --now "${units[@]}"
