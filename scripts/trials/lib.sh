# Helpers for trials of the write path. Each call of a plan runs its next step.
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
T=$PWD/scripts/trials; D=/tmp/trial; mkdir -p $D
export TALLYFS=$PWD/target/release/tallyfs
step=$(($(cat $D/step 2>/dev/null || echo 0) + 1)); echo $step >$D/step
exec 2>&1
sustained() {
    local every=$1; shift
    python3 $T/watch.py $every $D >$D/watch & local w=$!
    timeout 400 scripts/bench sustained --dir $D --roofline 360 --slo-ms 0 --warmup 0 "$@" 2>&1 | tail -n 4 | python3 $T/steps.py
    kill $w; wait
}
trace() { sleep $1; perf record -q -a -m 4096 -o $D/blk -e block:block_rq_issue -e block:block_rq_complete -- sleep $2; }
blocks() { perf script -i $D/blk -F time,event,trace 2>/dev/null | python3 $T/blocks.py; }
profile() { sleep $1; perf record -q -F 499 -e cpu-clock -o $D/cpu -p "$(pgrep -d, -f "tallyfs.* chunkserver")" -- sleep $2; }
top() {
    perf report -i $D/cpu --sort dso --stdio 2>/dev/null | grep % | grep -v '^#' | head -3 | tr -s ' \n' ' '
    perf report -i $D/cpu --sort sym --stdio 2>/dev/null | grep % | grep -v '^#' | sed -E 's/ +- +-? *$//; s/\[.\]//; s/[a-z_0-9]+:://g' | tr -s ' ' | cut -c1-44 | head -$1
}
brief() { local w=$1; shift; scripts/bench $w --dir $D --warmup 1 --seconds 2 "$@" 2>&1 | tail -n 1 | python3 $T/steps.py | tail -n 1; }
roofline() {
    GLIBC_TUNABLES=glibc.malloc.hugetlb=1 fio --name=r --directory=$D --rw=write --bs=$1 --numjobs=6 --size=$2 --direct=1 --sync=dsync \
        --overwrite=1 --time_based --runtime=$3 --group_reporting --output-format=terse --terse-version=3 | tail -n 1 | cut -d';' -f48
}
# Durable overwrites at a steady rate in MB/s, for some seconds.
paced() {
    python3 $T/watch.py 5 $D >$D/watch & local w=$!
    GLIBC_TUNABLES=glibc.malloc.hugetlb=1 fio --name=r --directory=$D --rw=write --bs=1m --numjobs=6 --size=$3 --direct=1 --sync=dsync \
        --rate=$(($1 * 1000000 / 6)) --time_based --runtime=$2 --unlink=1 >/dev/null
    kill $w; cut -d' ' -f1,2,8-10 $D/watch | tr '\n' ';'; echo
}
# What the rounds of cleaning have cost after some seconds.
cleaning() {
    sleep $1
    cat $D/tallyfs-bench.*/logs/*.log | awk '/^DRAIN/ && $2 > 1 && $3 / $2 < 9e6 { n++; s += $2; b += $3 / 1e6; r += $4; t += $5 } END { print "rounds", n, "segments", s, "MB", b, "read ms", r, "all ms", t }'
}
