. "$(dirname "$0")/lib.sh"
case $step in
1) df -h $D | tail -1; grep vda /proc/mounts; trace 100 10 & sustained 8 --rate 200,200,200,200,200,200,160,160 --seconds 10 ; blocks ;;
2) cat $D/watch ;;
3) trace 36 8 & profile 25 5 & sustained 8 --chunk-size 4MiB --rate 200,200,200,220,220 --seconds 8; blocks; cat $D/watch ;;
4) top 58 ;;
5) export X_GI=6 X_LG=16 X_OV=16 X_WF=4; trace 36 8 & sustained 8 --chunk-size 4MiB --rate 200,200,200,220,220,280 --seconds 8; blocks; cat $D/watch ;;
6) profile 2 1.5 & brief small; wait; top 58 ;;
7) for v in X_EAGER=0 X_GI=0 X_THR=2 "X_THR=2 X_GI=0" "X_GI=4 X_LG=16 X_OV=16"; do echo $v; (export $v; brief small); done ;;
8) for bs in 8m 1m 256k; do echo $bs $(roofline $bs 1g 4); done ;;
esac
