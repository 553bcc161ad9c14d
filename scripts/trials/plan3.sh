. "$(dirname "$0")/lib.sh"
old="X_GI=2 X_LG=2 X_CR=1"
small_chunks() { echo $1; (export $1; cleaning 55 & sustained 10 --chunk-size 4MiB --rate 240:24,240:15); }
case $step in
1) for v in "$old" X_GI=6; do echo $v; (export $v; brief small; brief small --writers 300 --zipf 0; brief orchard); done
   small_chunks "$old"; small_chunks X_GI=6 ;;
2) small_chunks X_CR=1; small_chunks "$old"; small_chunks X_GI=6 ;;
3) sustained 15 --rate 240:55,120:25,120:60,160:30 ;;
4) cat $D/watch ;;
5) paced 800 75 5000m ;;
esac
