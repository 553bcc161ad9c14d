. "$(dirname "$0")/lib.sh"
small_chunks() { sustained 10 --chunk-size 4MiB --rate 260,260,260,260,260,300,300 --seconds 6; }
case $step in
1) export X_NOSTAGGER=1
   for v in "X_GI=2" X_GI=6 X_GF=20 X_NAP=300 X_NAP=1000; do echo $v; (export $v; sustained 9 --rate 100 --warmup 1 --seconds 3 | tail -n 1); done
   for v in "X_GI=2 X_LG=2" X_GI=6; do echo $v; (export $v; brief small; brief small --writers 300 --zipf 0); done ;;
2) trace 46 8 & small_chunks; blocks; cat $D/watch ;;
3) export X_CR=1; small_chunks; cat $D/watch ;;
4) trace 185 10 & sustained 10 --rate 140,140,140,140,140,140,140,140,180,180,180,220,220,220 --seconds 10 ; blocks ;;
5) cat $D/watch ;;
6) paced 800 55 2500m ;;
esac
