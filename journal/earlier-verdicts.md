# Earlier verdicts on the promises

[The present verdict](../testing/promises/verdicts/README.md) has its own page. Each section here speaks as of its build.

These are the verdicts of an independent check of release builds against [the frozen list](../testing/promises/PROMISES.md). The seeds were chosen beforehand, each was run once on a build,
except [on 8bb4695](#the-two-passes-on-8bb4695), and every run is here. [be4587b.txt](../testing/promises/verdicts/be4587b.txt) is the verdict on the build that the list was frozen at. The machine had 32 cores and was busy with other work.
Only seeds 101, 201, 301, 311, 314, 401 to 406 and 408, and the rows named "probes", ran every probe (on ddd9e69, in two parts), and none was `UNCHECKED`. Nine probes were [added](#the-probes-added-at-ba7fb24) after seed 301 had begun on ba7fb24.

| Commit | Seed | Options | Faults | Acknowledged records | Load average | Broken promises |
|---|---|---|---|---|---|---|
| 3498403 | [101](../testing/promises/verdicts/3498403-seed101.txt) | `--duration 90 --jobs 5` | 17 | 31981 | 83 to 98 | 13 |
| 3498403 | [102](../testing/promises/verdicts/3498403-seed102.txt) | `--probes none --duration 120` | 20 | 45529 | 102 to 90 | none |
| 3498403 | [104](../testing/promises/verdicts/3498403-seed104.txt) | `--secure --probes none --duration 120` | 24 | 47333 | 62 to 65 | none |
| 3498403 | [105](../testing/promises/verdicts/3498403-seed105.txt) | `--faults pause --crowd 500 --probes none --duration 120` | 23 | 51124 | 90 to 76 | none |
| 3498403 | [106](../testing/promises/verdicts/3498403-seed106.txt) | `--faults loss_in_a_storm,rot --probes none --duration 120` | 19 | 51275 | 76 to 77 | none |
| 3498403 | [107](../testing/promises/verdicts/3498403-seed107.txt) | `--faults rot_all_three --probes none --duration 120` | 9 | 42328 | 78 to 62 | none |
| 3498403 | [108](../testing/promises/verdicts/3498403-seed108.txt) | `--probes none --duration 300` | 39 | 100494 | 83 to 78 | 1, 67 |
| 844e566 | [201](../testing/promises/verdicts/844e566-seed201.txt) | `--duration 90 --jobs 5` | 18 | 39324 | 14 to 13 | 13 |
| 844e566 | [108](../testing/promises/verdicts/844e566-seed108.txt) | `--probes none --duration 300` | 52 | 112542 | 14 to 37 | none |
| 844e566 | [103](../testing/promises/verdicts/844e566-seed103.txt) | `--probes none --duration 120` | 26 | 52098 | 14 to 13 | none |
| 844e566 | [202](../testing/promises/verdicts/844e566-seed202.txt) | `--secure --probes none --duration 120` | 19 | 48910 | 13 to 60 | none |
| ba7fb24 | [301](../testing/promises/verdicts/ba7fb24-seed301.txt) | `--duration 90 --jobs 5` | 18 | 32704 | 76 to 86 | 13 |
| ba7fb24 | [302](../testing/promises/verdicts/ba7fb24-seed302.txt) | `--secure --probes none --duration 120` | 17 | 41643 | 76 to 92 | none |
| ba7fb24 | [303](../testing/promises/verdicts/ba7fb24-seed303.txt) | `--faults pause --crowd 500 --probes none --duration 120` | 22 | 47783 | 92 to 120 | none |
| ba7fb24 | [304](../testing/promises/verdicts/ba7fb24-seed304.txt) | `--probes none --duration 120` | 17 | 46495 | 120 to 130 | none |
| ba7fb24 | [305](../testing/promises/verdicts/ba7fb24-seed305.txt) | `--probes none --duration 120` | 21 | 45058 | 86 to 136 | none |
| ba7fb24 | [306](../testing/promises/verdicts/ba7fb24-seed306.txt) | `--secure --probes none --duration 120` | 19 | 44310 | 130 to 112 | none |
| ba7fb24 | [307](../testing/promises/verdicts/ba7fb24-seed307.txt) | `--probes none --duration 120` | 21 | 45927 | 112 to 92 | none |
| ba7fb24 | [308](../testing/promises/verdicts/ba7fb24-seed308.txt) | `--secure --probes none --duration 120` | 14 | 41441 | 136 to 122 | none |
| ba7fb24 | [309](../testing/promises/verdicts/ba7fb24-seed309.txt) | `--probes none --duration 120` | 21 | 47676 | 92 to 127 | none |
| ba7fb24 | [310](../testing/promises/verdicts/ba7fb24-seed310.txt) | `--secure --probes none --duration 120` | 18 | 47600 | 127 to 157 | none |
| 995a86a | [301](../testing/promises/verdicts/995a86a-seed301.txt) | `--duration 90 --jobs 7` | 21 | 38605 | 131 to 70 | 13, 26, 58, 67, 69, 70 |
| e4a9279 | [311](../testing/promises/verdicts/e4a9279-seed311.txt) | `--duration 90 --jobs 7` | 19 | 39033 | 37 to 44 | 13, 26, 58, 67, 69, 70 |
| e4a9279 | [312](../testing/promises/verdicts/e4a9279-seed312.txt) | `--secure --probes none --duration 90` | 18 | 34152 | 37 to 28 | none |
| e4a9279 | [313](../testing/promises/verdicts/e4a9279-seed313.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 23 | 38474 | 37 to 29 | none |
| 51f0141 | [314](../testing/promises/verdicts/51f0141-seed314.txt) | `--duration 90 --jobs 5` | 15 | 39356 | 74 to 46 | 13, 26, 58, 67, 69, 70 |
| d4df55a | [401](../testing/promises/verdicts/d4df55a-seed401.txt) | `--duration 90 --jobs 6` | 8 | 20815 | 158 to 133 | 2, 12, 13, 26, 28, 67, 70 |
| d4df55a | [402](../testing/promises/verdicts/d4df55a-seed402.txt) | `--secure --duration 90 --jobs 5` | 6 | 23150 | 158 to 153 | 2, 12, 13, 26, 28, 67, 70, 73. Its random run had a harness error |
| d4df55a | [403](../testing/promises/verdicts/d4df55a-seed403.txt) | `--faults pause --crowd 500 --duration 90 --jobs 5` | 18 | 30561 | 133 to 116 | 2, 12, 13, 26, 28, 67, 70, 73 |
| d4df55a | [404](../testing/promises/verdicts/d4df55a-seed404.txt) | `--duration 90 --jobs 6` | 11 | 29255 | 153 to 118 | 2, 12, 13, 26, 28, 67, 70, 73 |
| d4df55a | [405](../testing/promises/verdicts/d4df55a-seed405.txt) | `--duration 90 --jobs 6` | 10 | 30620 | 116 to 125 | 2, 12, 13, 26, 28, 67, 70, 73 |
| d4df55a | [406](../testing/promises/verdicts/d4df55a-seed406.txt) | `--secure --duration 90 --jobs 6` | 10 | 30275 | 118 to 125 | 2, 12, 13, 26, 28, 67, 70, 73 |
| f594352 | [407](../testing/promises/verdicts/f594352-seed407.txt) | `--duration 90 --jobs 9 --probes` and twelve of them, on a development build | 20 | 39804 | 120 to 105 | 2, 13, 26, 67, 70, 73 |
| 335fd04 | [408](../testing/promises/verdicts/335fd04-seed408.txt) | `--duration 90 --jobs 6` | 23 | 37943 | 90 to 105 | 13, 26, 70, 73 |
| 335fd04 | [409](../testing/promises/verdicts/335fd04-seed409.txt) | `--secure --probes none --duration 90` | 18 | 39907 | 105 to 74 | none |
| 335fd04 | [410](../testing/promises/verdicts/335fd04-seed410.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 27 | 40518 | 74 to 28 | none |
| 8bb4695, starved | [probes](../testing/promises/verdicts/8bb4695-probes-starved.txt) | `--duration 0 --jobs 12` |  |  | 78 to 334 | 13, 26, 70, 73, 89 |
| 8bb4695, starved | [501](../testing/promises/verdicts/8bb4695-seed501-starved.txt) | `--probes none --duration 90` | 8 | 17988 | 78 to 318 | none |
| 8bb4695, starved | [502](../testing/promises/verdicts/8bb4695-seed502-starved.txt) | `--secure --probes none --duration 90` | 1 | 11746 | 78 to 321 | none |
| 8bb4695, starved | [503](../testing/promises/verdicts/8bb4695-seed503-starved.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 6 | 17845 | 78 to 312 | 12, 67 |
| 8bb4695, starved | [504](../testing/promises/verdicts/8bb4695-seed504-starved.txt) | `--probes none --duration 90` | 5 | 16800 | 78 to 303 | none |
| 8bb4695, starved | [505](../testing/promises/verdicts/8bb4695-seed505-starved.txt) | `--secure --probes none --duration 90` | 1 | 12043 | 78 to 312 | 28, 29 |
| 8bb4695, starved | [506](../testing/promises/verdicts/8bb4695-seed506-starved.txt) | `--probes none --duration 90` | 9 | 16137 | 321 to 289 | none |
| 8bb4695, starved | [507](../testing/promises/verdicts/8bb4695-seed507-starved.txt) | `--secure --probes none --duration 90` | 4 | 18862 | 312 to 277 | none |
| 8bb4695, starved | [508](../testing/promises/verdicts/8bb4695-seed508-starved.txt) | `--secure --faults pause --crowd 500 --probes none --duration 90` | 3 | 11758 | 312 to 277 | 67 |
| 8bb4695, starved | [509](../testing/promises/verdicts/8bb4695-seed509-starved.txt) | `--probes none --duration 90` | 8 | 20604 | 303 to 277 | none |
| 8bb4695, starved | [510](../testing/promises/verdicts/8bb4695-seed510-starved.txt) | `--probes none --duration 90` | 9 | 13340 | 318 to 289 | 29, 51 |
| 8bb4695 | [probes](../testing/promises/verdicts/8bb4695-probes.txt) | `--duration 0 --jobs 9` |  |  | 200 to 253 | 13, 26, 70, 73 |
| 8bb4695 | [501](../testing/promises/verdicts/8bb4695-seed501.txt) | `--probes none --duration 90` | 18 | 31817 | 200 to 255 | none |
| 8bb4695 | [502](../testing/promises/verdicts/8bb4695-seed502.txt) | `--secure --probes none --duration 90` | 14 | 34967 | 200 to 243 | none |
| 8bb4695 | [503](../testing/promises/verdicts/8bb4695-seed503.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 16 | 35965 | 200 to 248 | none |
| 8bb4695 | [504](../testing/promises/verdicts/8bb4695-seed504.txt) | `--probes none --duration 90` | 15 | 35658 | 200 to 255 | none |
| 8bb4695 | [505](../testing/promises/verdicts/8bb4695-seed505.txt) | `--secure --probes none --duration 90` | 15 | 30956 | 200 to 248 | none |
| 8bb4695 | [506](../testing/promises/verdicts/8bb4695-seed506.txt) | `--probes none --duration 90` | 18 | 32578 | 255 to 253 | none |
| 8bb4695 | [507](../testing/promises/verdicts/8bb4695-seed507.txt) | `--secure --probes none --duration 90` | 15 | 34169 | 255 to 235 | none |
| 8bb4695 | [508](../testing/promises/verdicts/8bb4695-seed508.txt) | `--secure --faults pause --crowd 500 --probes none --duration 90` | 18 | 30207 | 248 to 235 | none |
| 8bb4695 | [509](../testing/promises/verdicts/8bb4695-seed509.txt) | `--probes none --duration 90` | 20 | 35104 | 248 to 242 | none |
| 8bb4695 | [510](../testing/promises/verdicts/8bb4695-seed510.txt) | `--probes none --duration 90` | 15 | 35270 | 243 to 227 | none |
| 7582679 | [probes](../testing/promises/verdicts/7582679-probes.txt) | `--duration 0 --jobs 9` |  |  | 39 to 20 | 13, 26, 70, 73 |
| 7582679 | [601](../testing/promises/verdicts/7582679-seed601.txt) | `--probes none --duration 90` | 21 | 36000 | 39 to 40 | none |
| 7582679 | [602](../testing/promises/verdicts/7582679-seed602.txt) | `--secure --probes none --duration 90` | 18 | 36530 | 39 to 36 | none |
| 7582679 | [603](../testing/promises/verdicts/7582679-seed603.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 28 | 38367 | 39 to 40 | none |
| 7582679 | [604](../testing/promises/verdicts/7582679-seed604.txt) | `--probes none --duration 90` | 17 | 37432 | 39 to 40 | none |
| 7582679 | [605](../testing/promises/verdicts/7582679-seed605.txt) | `--secure --probes none --duration 90` | 18 | 37699 | 39 to 35 | none |
| 7582679 | [606](../testing/promises/verdicts/7582679-seed606.txt) | `--probes none --duration 90` | 21 | 39264 | 40 to 20 | none |
| 7582679 | [607](../testing/promises/verdicts/7582679-seed607.txt) | `--secure --probes none --duration 90` | 20 | 38229 | 40 to 17 | none |
| 7582679 | [608](../testing/promises/verdicts/7582679-seed608.txt) | `--secure --faults pause --crowd 500 --probes none --duration 90` | 18 | 42861 | 40 to 15 | none |
| 7582679 | [609](../testing/promises/verdicts/7582679-seed609.txt) | `--probes none --duration 90` | 23 | 41118 | 36 to 16 | none |
| 7582679 | [610](../testing/promises/verdicts/7582679-seed610.txt) | `--probes none --duration 90` | 25 | 39316 | 35 to 16 | none |
| ddd9e69 | [new-probes](../testing/promises/verdicts/ddd9e69-new-probes.txt) | `--duration 0 --jobs 17` |  |  | 102 to 158 | 12, 26 |
| ddd9e69 | [probes](../testing/promises/verdicts/ddd9e69-probes.txt) | `--duration 0 --jobs 20` |  |  | 103 to 160 | 26, 70 |
| ddd9e69 | [701](../testing/promises/verdicts/ddd9e69-seed701.txt) | `--probes none --duration 90` | 15 | 35413 | 103 to 162 | none |
| ddd9e69 | [702](../testing/promises/verdicts/ddd9e69-seed702.txt) | `--secure --probes none --duration 90` | 9 | 31422 | 103 to 162 | none |
| ddd9e69 | [703](../testing/promises/verdicts/ddd9e69-seed703.txt) | `--faults rot,old_image,loss_in_a_storm,coordinator_disks --probes none --duration 90` | 13 | 36344 | 62 to 108 | none |
| ea6155b | [probes](../testing/promises/verdicts/ea6155b-probes.txt) | `--duration 0 --jobs 24` |  |  | 62 to 139 | 12, 26 |
| ea6155b | [711](../testing/promises/verdicts/ea6155b-seed711.txt) | `--probes none --duration 90` | 14 | 33025 | 62 to 139 | none |
| ea6155b | [712](../testing/promises/verdicts/ea6155b-seed712.txt) | `--secure --probes none --duration 90` | 16 | 34768 | 62 to 139 | none |
| ea6155b | [713](../testing/promises/verdicts/ea6155b-seed713.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 21 | 34156 | 62 to 139 | none |
| cdb386c | [probes](../testing/promises/verdicts/cdb386c-probes.txt) | `--duration 0 --jobs 24` |  |  | 117 to 408 | 26 |
| cdb386c | [721](../testing/promises/verdicts/cdb386c-seed721.txt) | `--probes none --duration 90` | 15 | 31800 | 117 to 238 | none |
| cdb386c | [722](../testing/promises/verdicts/cdb386c-seed722.txt) | `--secure --probes none --duration 90` | 11 | 35328 | 117 to 238 | none |
| cdb386c | [723](../testing/promises/verdicts/cdb386c-seed723.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 19 | 31090 | 116 to 238 | none |
| cdb386c | [724](../testing/promises/verdicts/cdb386c-seed724.txt) | `--faults rot,old_image,loss_in_a_storm,coordinator_disks --probes none --duration 90` | 9 | 33930 | 116 to 238 | none |
| a2a1181 | [probes](../testing/promises/verdicts/a2a1181-probes.txt) | `--duration 0 --jobs 24` |  |  | 99 to 184 | 26 |
| a2a1181 | [731](../testing/promises/verdicts/a2a1181-seed731.txt) | `--probes none --duration 90` | 15 | 33114 | 99 to 184 | none |
| a2a1181 | [732](../testing/promises/verdicts/a2a1181-seed732.txt) | `--secure --probes none --duration 90` | 13 | 33210 | 99 to 184 | none |
| a2a1181 | [733](../testing/promises/verdicts/a2a1181-seed733.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 18 | 35658 | 99 to 184 | none |
| 4bad9ad | [probes](../testing/promises/verdicts/4bad9ad-probes.txt) | `--duration 0 --jobs 24` |  |  | 7 to 29 | 13 |
| 4bad9ad | [741](../testing/promises/verdicts/4bad9ad-seed741.txt) | `--probes none --duration 90` | 17 | 39364 | 11 to 29 | none |
| 4bad9ad | [742](../testing/promises/verdicts/4bad9ad-seed742.txt) | `--secure --probes none --duration 90` | 18 | 37373 | 13 to 29 | none |
| 4bad9ad | [743](../testing/promises/verdicts/4bad9ad-seed743.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 23 | 43242 | 11 to 29 | none |
| 7972a03 | [probes](../testing/promises/verdicts/7972a03-probes.txt) | `--duration 0 --jobs 24` |  |  | 64 to 202 | 9, 94, 98 |
| 7972a03 | [801](../testing/promises/verdicts/7972a03-seed801.txt) | `--probes none --duration 90` | 12 | 40714 | 65 to 202 | none |
| 7972a03 | [802](../testing/promises/verdicts/7972a03-seed802.txt) | `--secure --probes none --duration 90` | 12 | 39118 | 65 to 202 | 10 |
| 7972a03 | [803](../testing/promises/verdicts/7972a03-seed803.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 21 | 36823 | 65 to 202 | 10 |
| 4041af5 | [new-probes](../testing/promises/verdicts/4041af5-new-probes.txt) | `--duration 0 --jobs 6` |  |  | 151 to 233 | none |
| a9617dc | [probes](../testing/promises/verdicts/a9617dc-probes.txt) | `--duration 0 --jobs 24` |  |  | 126 to 260 | 14, 67 |
| a9617dc | [811](../testing/promises/verdicts/a9617dc-seed811.txt) | `--probes none --duration 90` | 16 | 42325 | 199 to 260 | none |
| a9617dc | [812](../testing/promises/verdicts/a9617dc-seed812.txt) | `--secure --probes none --duration 90` | 12 | 40073 | 197 to 260 | none |
| a9617dc | [813](../testing/promises/verdicts/a9617dc-seed813.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 18 | 36899 | 199 to 260 | none |
| c518460 | [probes](../testing/promises/verdicts/c518460-probes.txt) | `--duration 0 --jobs 24` |  |  | 36 to 185 | 67 |
| c518460 | [821](../testing/promises/verdicts/c518460-seed821.txt) | `--probes none --duration 90` | 11 | 41016 | 36 to 185 | none |
| c518460 | [822](../testing/promises/verdicts/c518460-seed822.txt) | `--secure --probes none --duration 90` | 12 | 40781 | 36 to 185 | none |
| c518460 | [823](../testing/promises/verdicts/c518460-seed823.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 16 | 33281 | 36 to 185 | none |
| 625d736 | [probes](../testing/promises/verdicts/625d736-probes.txt) | `--duration 0 --jobs 24 --seed 901` |  |  | 50 to 169 | 67 |
| 625d736 | [901](../testing/promises/verdicts/625d736-seed901.txt) | `--probes none --duration 90` | 11 | 46956 | 104 to 169 | none |
| 625d736 | [902](../testing/promises/verdicts/625d736-seed902.txt) | `--secure --probes none --duration 90` | 14 | 43961 | 117 to 169 | none |
| 625d736 | [903](../testing/promises/verdicts/625d736-seed903.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 19 | 42564 | 125 to 169 | none |
| 625d736 | [new-probes](../testing/promises/verdicts/625d736-new-probes.txt) | `--duration 0 --probes kafka_secured,kafka_tokens --seed 901` |  |  | 16 to 24 | none |
| 625d736 | [904](../testing/promises/verdicts/625d736-seed904.txt) | `--duration 0 --probes kafka_gateways,kafka_servers,kafka_disks,totals` |  |  | 19 to 55 | none |
| 625d736 | [905](../testing/promises/verdicts/625d736-seed905.txt) | `--duration 0 --probes kafka_gateways,kafka_servers,kafka_disks,totals` |  |  | 16 to 55 | none |
| 625d736 | [mid-batch](../testing/promises/verdicts/625d736-mid-batch.txt) | `--duration 0 --probes kafka_mid_batch` |  |  | 113 to 113 | 102 |
| 212edf2 | [new-probes](../testing/promises/verdicts/212edf2-new-probes.txt) | `--duration 0 --probes coding_under_faults,coded_losses,kafka_late_retry --seed 910` |  |  | 51 to 121 | none |
| 212edf2 | [probes](../testing/promises/verdicts/212edf2-probes.txt) | `--duration 0 --jobs 24 --seed 911` |  |  | 49 to 145 | 67, 102 |
| 212edf2 | [911](../testing/promises/verdicts/212edf2-seed911.txt) | `--probes none --duration 90` | 16 | 46420 | 56 to 145 | none |
| 212edf2 | [912](../testing/promises/verdicts/212edf2-seed912.txt) | `--secure --probes none --duration 90` | 15 | 46458 | 60 to 145 | none |
| 212edf2 | [913](../testing/promises/verdicts/212edf2-seed913.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 16 | 48348 | 56 to 145 | none |
| cc2d392 | [probes](../testing/promises/verdicts/cc2d392-probes.txt) | `--duration 0 --jobs 24 --seed 921` |  |  | 52 to 217 | 67 |
| cc2d392 | [921](../testing/promises/verdicts/cc2d392-seed921.txt) | `--probes none --duration 90` | 13 | 44873 | 57 to 217 | none |
| cc2d392 | [922](../testing/promises/verdicts/cc2d392-seed922.txt) | `--secure --probes none --duration 90` | 15 | 42960 | 57 to 217 | none |
| cc2d392 | [923](../testing/promises/verdicts/cc2d392-seed923.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 17 | 50248 | 57 to 217 | none |
| 8a08fd9 | [probes](../testing/promises/verdicts/8a08fd9-probes.txt) | `--duration 0 --jobs 12 --seed 1001 --previous 444491b` |  |  | 82 to 253 | 11, 67, 69, 89, 126 |
| 8a08fd9 | [source](../testing/promises/verdicts/8a08fd9-source.txt) | `--duration 0 --source --probes rust_library,marked_tests` |  |  | 189 to 241 | 14, 15, 67, 69, 77, 89, 117 |
| 8a08fd9 | [1001](../testing/promises/verdicts/8a08fd9-seed1001.txt) | `--probes none --duration 90` | 13 | 44816 | 81 to 187 | none |
| 8a08fd9 | [1002](../testing/promises/verdicts/8a08fd9-seed1002.txt) | `--secure --probes none --duration 90` | 10 | 36874 | 194 to 253 | none |
| 8a08fd9 | [1003](../testing/promises/verdicts/8a08fd9-seed1003.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 13 | 47161 | 164 to 217 | none |
| 8a08fd9 | [clones](../testing/promises/verdicts/8a08fd9-clones.txt) | `--duration 0 --probes two_clones,three_clones` |  |  | 139 to 141 | none |
| c7dfa56 | [probes](../testing/promises/verdicts/c7dfa56-probes.txt) | `--duration 0 --jobs 20 --seed 1101 --previous 444491b` |  |  | 26 to 177 | 67, 69, 89, 126 |
| c7dfa56 | [source](../testing/promises/verdicts/c7dfa56-source.txt) | `--duration 0 --source --probes rust_library,marked_tests` |  |  | 113 to 129 | 14, 15, 67, 69, 77, 89, 117 |
| c7dfa56 | [1101](../testing/promises/verdicts/c7dfa56-seed1101.txt) | `--probes none --duration 90` | 18 | 47588 | 26 to 177 | none |
| c7dfa56 | [1102](../testing/promises/verdicts/c7dfa56-seed1102.txt) | `--secure --probes none --duration 90` | 13 | 44214 | 107 to 149 | none |
| c7dfa56 | [1103](../testing/promises/verdicts/c7dfa56-seed1103.txt) | `--faults pause --crowd 500 --probes none --duration 90` | 18 | 44807 | 66 to 96 | none |

Seed 103 was planned for 3498403 too, and was not started for lack of time. The runs on 844e566 came after [two repairs to the check](replaced-tests.md#two-faults-in-the-check-of-the-promises).

## Two development builds of 0.4.0, a8b58da3 and 90341944

The machine was short of CPU, and the list had 212 promises. No random run read a wrong record, or saw a read end well without an acknowledged one.

Every probe ran on a8b58da3, where each promise has its worst [verdict](../testing/promises/check/README.md). `kafka_secured` couldn't start its cluster there, and held on 90341944.

| Verdict | Count | Promises |
|---|---|---|
| `BROKEN` | 9 | 2, 11, 12, 13, 26, 67, 69, 98, 186 |
| `OPEN BUG` | 33 | 6, 14, 15, 24, 25, 27 to 29, 41, 70, 72 to 74, 76 to 79, 82, 84, 89, 90, 102, 108, 116 to 118, 134, 135, 156, 187, 189, 194, 208 |
| `LIMITED` | 1 | 55 |
| `held` | 95 | 137, and the others from 1 to 129 |
| `not exercised` | 74 | The rest |

`OPEN BUG` goes by the known issues of that commit.

| Promises | Where | What happened |
|---|---|---|
| 26 | `three_clones` | Beside clones of all three servers, `cat` exited 0 without acknowledged records. When the originals returned, it stopped at the loss, and the alarms' commands copied them |
| 26 | `two_images_with_timeout` | With `--third-disk-timeout`, which is off by default, two fresh images made `cat` exit 0 with 10 of 20 records |
| 67, 69 | `ruined_tables`, `separate_log` | A seal waited for an operator, though no frame was lost (H32, H63) |
| 12, 186 | `site_power_cut_on_defaults` | If a server stays dead after a power cut, readers of its open files get an error until an operator runs `server forget` (H970) |
| 13 | `silent_witnesses` | Restarted coordinators serve nothing while two of three chunkservers are down (L210) |
| 2 | `two_old_images`, `two_images_with_timeout` | They also serve nothing while two of six are on old images and a third is away. Every record is read once it returns (L210) |
| 2, 11, 98 | `two_new_images`, `three_clones`, `separate_log` | These expected 0.3.0's behaviour. They [were changed](replaced-tests.md#the-check-of-the-promises-for-040), and those checks held on 90341944 |
| 1, 4, 11, 12, 33, 51, 55, 71 | The random run with seed 1403 | At a load average of 250, about 200 secured commands couldn't reach a coordinator in time. One was the last read of a file, whose 158 records therefore count as missing. One `append` aborted after its error |

Each run's seed was chosen beforehand, and each output lists all 212 promises. The upgrades were from 0.3.0.

| Output | Options | Broken |
|---|---|---|
| [Every probe, and a random run, on a8b58da3](../testing/promises/verdicts/a8b58da3.txt) | `--seed 1402 --jobs 6` | As above |
| [30 probes and a random run on 90341944](../testing/promises/verdicts/90341944-seed1403.txt) | `--seed 1403 --secure --jobs 7` | 1, 2, 4, 11, 12, 26, 33, 51, 55, 67, 71. Three probes met harness errors |
| [18 probes, those three among them, and a random run](../testing/promises/verdicts/90341944-seed1404.txt) | `--seed 1404 --jobs 4` | None |
| [A secured random run](../testing/promises/verdicts/90341944-seed1405.txt) | `--seed 1405 --secure --probes none` | None |

Two trial runs of 15 and 4 probes, with seed 1401, showed which probes had to change, and aren't kept. `--source`, `--spoil` and `selftest.py` weren't run. For [48 promises](../testing/promises/PROMISES.md#broadened-as-of-commit-1542b66d), the probes were written for an earlier and narrower wording.

[A second check](../testing/promises/verdicts/f8779cfb-second-check.md) judged an earlier build with its own harness, and reached some promises that this one doesn't.

## The last check of 0.3.0, on a6c7048e

[Every probe and a random run](../testing/promises/verdicts/a6c7048e.txt) had seed 1301, and broke promises 2, 12, 13, 26, 32, 67, 69, 89 and 186. It found [W986](bugs/W986-a-follower-began-at-old-records.md), and [two probes](../testing/promises/verdicts/2847be89-probes.txt) ran again on the fix.

## The first pass for 0.3.0, on 30a53895 and 3c28d3a7

These were development builds. [A last run of every probe](../testing/promises/verdicts/3c28d3a7.txt) on 3c28d3a7 had seed 1205. Before it, [all 124 probes](../testing/promises/verdicts/30a53895-probes.txt) ran on 30a53895, with upgrades from 0.1.0. On 3c28d3a7 ran [the upgrades from 0.2.0](../testing/promises/verdicts/3c28d3a7-from-0.2.0.txt), [three changed probes](../testing/promises/verdicts/3c28d3a7-changed-probes.txt), and seeds
[1201](../testing/promises/verdicts/3c28d3a7-seed1201.txt), [1202](../testing/promises/verdicts/3c28d3a7-seed1202.txt) (secured), [1203](../testing/promises/verdicts/3c28d3a7-seed1203.txt) (500 appenders) and [1204](../testing/promises/verdicts/3c28d3a7-seed1204.txt) (harmed disks).
Nothing was `UNCHECKED`, and the harness met no error. Five failures were new, and no probe or fault was loosened for any of them.

| Where | Broken | Cause |
|---|---|---|
| `mixed_releases`, from 0.1.0 | 67 | A new bug. `fsck` asked for the cluster's level, which a leader of 0.1.0 can't give, and exited 1. It did so with no fault too |
| `mixed_releases`, from 0.2.0 | 67, 118, 120 | Every node was killed a second after the finalizing, and two disks were wiped. Two seals then waited, which is the cost of the fix of W301. In two replays with one file, the `server forget --disk` that the alarms printed made it whole |
| `silent_witnesses` | 13 | Restarted coordinators wait for two of three servers, which is the cost of the fix of L210 |
| `two_old_images`, `two_images_with_timeout` | 2 | The same wait. With two of six servers on old images and a third away, restarted coordinators serve nothing. Every record came back with the third |
| Seed 1201 | 16, 17, 67, 90 | Rot ruined both copies of a disk's identity, and the server, which had no other disk, refused to start. The fault `rot` gives a flip in a file's last block a twin 4,096 bytes before it, which is just where the other copy is |

The check was changed in four ways after the pass on 30a53895. The first three only make it stricter.

- The list's entries 1 to 129 had their first wording, though the documents of 0.2.0 promise more in 48 of them. It now has both.
- `three_clones` and `two_images_with_timeout` no longer count as limits, since neither case has an accepted proof. A known issue with no bug's file now gives `OPEN BUG`, where it gave `held`.
- `site_power_cut_on_defaults` ran the operator's command and then counted promise 12 as held. It now reports 12 and 186 as broken if that command is needed.
- `rolling_upgrade` demanded that keys and snapshots be refused before finalizing, but 0.2.0 has both. From that release it demands this of `consumer give`.

## The check on c7dfa56

All 124 probes and seeds 1101 to 1103 ran once, at a load average of 26 to 177. Nothing was `UNCHECKED`, and the harness met no error. The Python package was that of 8a08fd9, which lacks the client's last three fixes.
The random runs made 49 faults beside 136,609 acknowledged records, and broke no promise. A run with these seeds had been begun on a binary of uncertain origin, and was stopped unread.

- **Promises 14, 15, 67, 69, 77, 89, 117 and 126 were broken,** each by [a known bug](../docs/known-issues.md).
- **Promises 97 and 101 passed every check, but have known wrong answers that no probe reaches.** Those were listed during the run, so the probes' histories were judged again.
- **Promises 23, 26, 55, 70, 75 and 79 weren't kept at [their limits](../testing/promises/check/README.md#limits).**

## The check on 8a08fd9

All 124 probes and seeds 1001 to 1003 ran once, at a load average of 81 to 253. Every promise was exercised, though 15 only by its open bugs. Nothing was `UNCHECKED`, and the harness met no error.
The random runs made 36 faults beside 128,851 acknowledged records, and broke no promise. `selftest.py` caught all 50 spoiled histories.

- **Promises 14, 15, 67, 69, 77, 89, 117 and 126 were broken,** each by [a known bug](../docs/known-issues.md).
- **Promises 23, 26, 55, 70, 75 and 79 weren't kept at [their limits](../testing/promises/check/README.md#limits).**
- **Promise 11 was reported broken by a fault in `three_clones`,** which destroyed all three disks of a record. [The mended probe](replaced-tests.md#the-probe-three_clones) held.

## The probes of promises 113 to 129

Each of these probes, and each probe of Python, [has been seen to fail](../testing/promises/verdicts/planted-defects.txt) under a defect that `--spoil` plants, or on a real bug. That shows one or two of each probe's demands failing, and not every one.
`rust_library` wasn't made to fail. Three defects were missed at first. One showed that `giving_up_a_pack` trusted `cat` for its own baseline, so it now counts the records too. The other two broke nothing that they were meant to, and were replaced.

An early `grace_period` reported two copied chunks in one run. It searched each disk once, and a search can miss a record that is moving from the log to its chunk's file. Three idle clusters showed such misses at that same moment, with no copy made.
The probe now searches twice, and demands that it has found every replica before the fault. The failed run's logs weren't kept, so its cause is an inference.

`kafka_reused_names` found a wrong answer, which has been fixed: after a topic's file was moved, its producers were still acknowledged into that file. `kafka_renamed_topic` failed before the fix, and holds after it.

The first `kafka_accepted_loss` demanded the three records before the loss even if no coordinator had yet heard of them, and failed, since those are numbered after the gap.
It now demands them once they have been reported. In both cases it also demands every other record after the seek that the guide describes. Nobody but its author has reviewed these two changes.

## The check with Kafka, quotas and coding, on cc2d392

All 92 probes and seeds 921 to 923 ran once, at a load average of 52 to 217. Nothing was `UNCHECKED`, and the harness met no error.
The random runs made 45 faults beside 138,081 acknowledged records, and the probes of Kafka's port made 73 beside 209,372. Promises 99 to 112, of the new features, held.

- **Promise 67 was broken** in `separate_log`, just as on c518460, below.
- **Promises 26, 55, 70, 75 and 79 weren't kept at [their limits](../testing/promises/check/README.md#limits).**
- Promises 15, 24, 34, 63 to 66 and 88 weren't exercised. No run had a cluster at level 0, an upgrade, a topic with several partitions, or a Kafka client other than librdkafka.

Two earlier builds had whole passes too, which broke promise 67 in the same way.

- **625d736** had no erasure coding, so those two probes ended in a harness error. Four probes of Kafka's port were written after its pass.
- **625d736 and 212edf2 broke promise 102,** and the first pass missed that. A batch that was fetched from its middle counted too few records in its header. librdkafka ignores that count, but franz-go skipped records.
  Other tests found the bug, and `kafka_mid_batch` was written after its fix. That probe fails on both builds, and holds on cc2d392.

`concurrent_posts` was also written after a fix. On c518460 it finds 29,172 wrong offsets among 576,000, which that build's check had missed.

The first draft of `kafka_late_retry` failed on a development build, because it demanded an offset for a retried record that had been trimmed. The producer is told of success with no offset, and the record isn't stored again.
The probe now allows that after a trim, and nowhere else. Nobody but its author has reviewed that change.

## The check of 0.2.0, on c518460

All 79 probes and seeds 821 to 823 ran once, with packs and compression on, at a load average of 36 to 185. Nothing was `UNCHECKED`, and the harness met no error.
The random runs made 39 faults beside 115,078 acknowledged records, and broke no promise. Promises 91 to 98, of the new features, held.

- **Promise 67 was broken.** In `separate_log`, three servers stop together and two of their logs' devices are wiped. `cat` gives all 20 records and then exits 3, since the seal waits for an operator. This is the known issue H63, and not a lack of CPU.
- **Promises 26, 55, 70, 75 and 79 weren't kept at [their limits](../testing/promises/check/README.md#limits).** Each held on the near side of its limit.

`check/selftest.py` on the history of seed 821 caught all 50 spoiled histories, and let the 4 allowed ones by.

No disk in the check seeks, so it says little about the drain of a spinning disk, and nothing in it makes sure that a segment is recycled.
Each new feature is checked by one scripted probe, mostly through the command line. The random runs don't read by number, by time, as a consumer or from a snapshot, and have no separate logs. No run had a cluster at level 0, or an upgrade.

## The check on a9617dc

All 79 probes and seeds 811 to 813 ran once, at a load average of 126 to 260. The random runs broke nothing. `separate_log` broke promise 67, as [below](#the-first-check-with-packs-on-7972a03).

`operators` broke promise 14: the count of copied bytes rose under a limit of 0. None of the wiped disk's chunks had been repaired, so these were moves to a server that had been resumed within the second before.
That they had begun before the limit is an inference. In a separate trial, a limit that was set first held all four such moves back. The probe now waits for them.

## The first check with packs, on 7972a03

The 70 older probes, five of the new ones and seeds 801 to 803 ran once, with a first draft of [the port to packs](replaced-tests.md#the-check-of-the-promises-with-packs). One failure was the system's:
in `separate_log`, two logs' devices were wiped, and the seal then waited for an operator. Nothing was lost. That is the known issue H63, and now counts against promise 67 and not 98.

The others were the check's own. It has been mended, and their verdicts stand as they were printed.

| Promise | Cause |
|---|---|
| 9 | A slow copy of a disk made a failover, so the replica in `stale_replica` wasn't stale |
| 10, seed 802 | The rule didn't know that a gateway may put two shippers' records in one pack. The mended rule passes the same history |
| 10, seed 803 | Two records of one pack had been cut from overlapping stretches of one pool of random bytes, so the pack did compress. Its header shows that it ends where the next frame begins |
| 94 | `windows` was run by mistake on a build that had no `--since` yet |

## The check on 4bad9ad

All 70 probes and seeds 741 to 743 ran once on 4bad9ad, at a load average of 7 to 29. Nothing was `UNCHECKED`, and the harness met no error.
The random runs made 58 faults beside 119,979 acknowledged records, and broke no promise.

- **Promise 13 was broken.** In `site_power_cut`, where the leader and one server of six stay dead, an `append` that was started at the boot had no acknowledgement after 60 s.
  A coordinator led 25.4 s after the boot. Writers that had lived through the cut carried on, every file could be read at the first try, after 61 s, and nothing was lost.
  The likely cause is that a client gives up on opening a file after 20 s, while the coordinators wait 25 s for an absent member. The command's error wasn't kept, so this is an inference.
- **Promises 26, 55, 70, 75 and 79 weren't kept at [their limits](../testing/promises/check/README.md#limits).** Each held on the near side of its limit.

cdb386c and a2a1181 waited only 5 s, and kept promise 13. On cdb386c every file took appends 17 s after the boot, and could be read after 27 s.
But both broke promise 26 in three of the four cases of `giving_up`, where `cat` passed an acknowledged record that had been given up on, and exited 0. All four cases held on 4bad9ad.

ddd9e69 and ea6155b broke promise 26 in the same way. They also broke promise 12 in `site_power_cut`, since they couldn't yet seal a lease without its third disk.
On ddd9e69, drafts of `suspensions` and `same_address` met errors of their own, and `third_loss` broke 26 and 70 in the case that [now counts as a limit](replaced-tests.md#the-check-of-the-promises-at-level-1).
`check/selftest.py` on the history of seed 701 caught all 39 spoiled histories, and let the 3 allowed ones by.

The new and replaced probes also [ran on 0.1.0](../testing/promises/verdicts/444491b-probes.txt):

| Probe | Broken on 444491b |
|---|---|
| `returning_disk` | 1, 2, 28, 29, 59, 67 |
| `giving_up` | 26 |
| `backup`, `deleted_quarantine` | 26, 59, 79 |
| `suspensions` | 42, 47, 76, 86 |
| `forever_undone` | 43, 47, 75 |
| `retention_at_a_seal` | 28, 29, 47 |
| `site_power_cut` | 12, 13 |
| `same_address` | 73 |
| `epochs` | 55 |
| `three_old_losses` | 26, 70 |
| `three_new_losses`, `no_witness` | None but at their limits |
| `two_new_images`, `two_old_images`, `one_witness`, `returning_unacknowledged` | **None,** so they guard what 0.1.0 already did. It always waited for a third disk, so the limit in `two_new_images` is new |

No run had a cluster at level 0, or an upgrade. The trash's day isn't waited out, so its suspension is judged only by what `status` says.
The tests of [the promises that the check doesn't exercise](#the-promises-that-the-check-doesnt-exercise) weren't run as part of it.

## The check of 0.1.0, on 7582679

Every probe and seeds 601 to 610 ran once, with the limits and rules of the second pass on 8bb4695. Nothing was `UNCHECKED`, and the harness met no error.
The ten random runs made 209 faults beside 386,816 acknowledged records, and broke no promise. The longest wait for an append was 7.7 s, and the slowest recovery took 5.6 s.

Four cases of the probes failed, as on 335fd04 and 8bb4695. Each is an open bug among the known issues:

| Probe | Bug | Broken promises | What happened |
|---|---|---|---|
| `majority` | H23 | 13 | Five coordinators stopped together and four came back. No append succeeded in the next 60 s |
| `third_loss` | L29 | 26, 70 | Two disks were wiped, and the third was an old image. `cat` exited 0 with 19 of 20 acknowledged records, and `status` exited 0 |
| `old_coordinators` | W21 | 26 | The coordinators were on old images, a record's three servers were down, and the others lost their power. `cat` exited 0 without that record |
| `clone_in_a_pause` | L20 | 73 | A clone that started while its original was paused for 10 s took the original's place |

The load average was 15 to 40, so this check says nothing about [the failures under a lack of CPU](#the-two-passes-on-8bb4695). No probe was added for the bugs that were fixed after 8bb4695, and the check doesn't reach the other known issues.
Neither `check/selftest.py` nor the tests of [the promises that the check doesn't exercise](#the-promises-that-the-check-doesnt-exercise) were run as part of it.

## What was broken

- **Promise 13, seed 101.** Five coordinators stopped together, four came back, and they elected nobody. This is the open bug H23, and not a lack of CPU:
  all four logged that they were waiting for the fifth, and one led 0.1 s after it started.
- **Promise 13, seed 201.** The same case of the probe `majority` failed in the same way. H23 is still open.
- **Promise 13, seed 301, on both builds.** H23 again.
- **Promises 26, 58, 67, 69 and 70, seed 301 on 995a86a.** That run had [the added probes](#the-probes-added-at-ba7fb24) too, and the same cases of them failed as on ba7fb24.
- **Promises 13, 26, 58, 67, 69 and 70, seed 311 on e4a9279 and seed 314 on 51f0141.** The same cases failed as on 995a86a, and no others. They are the known issues H23, L29, L33, W21, W33 and H32.
- **Seeds 401 to 406 on d4df55a.** Only probes broke promises, and the same cases each time. They are H23 (13), L29 (26 and 70), W21 (26), H67 (12 and 28), L20 (73) and the new [H76](bugs/H76-zeros-at-the-end-of-one-log.md) (2 and 67).
  Promises 58 and 69 now hold, and so do the cases of L33 and H32 that had failed. Seed 401 missed L20 because the first draft of `clone_in_a_pause` was too lax: its logs show the original refused. The probe was mended before seed 403.
- **Seed 407 on f594352,** which has the fix of H67. Promises 12 and 28 held, and the other cases failed as before.
- **Seed 408 on 335fd04,** which has the fix of H76 too. Promises 2, 12, 28 and 67 held. Four cases failed as before, and each is a known issue: `majority` is H23 (13), `third_loss` is L29 (26 and 70),
  `old_coordinators` is W21 (26), and `clone_in_a_pause` is L20 (73). The random runs of seeds 408 to 410 broke nothing. The check didn't reach W53 and W54, which broke promise 32 and have since been fixed.
  It doesn't reach the known issues that break promises 65 (W61), 75 and 86 (W73), and 89 (X8, X10, X11), nor L41, L55 or H63.
- **Seed 402's random run wasn't judged,** since the harness met half a line from a `tail --cursor` that exited 1 after SIGTERM. The load average was 150.
  `tail` does just that 2 s after the signal, even while its output is being read steadily, and **that is a bug**. Neither its stderr nor the history was kept, so that this run met that bug is an inference.
  Judged without that error, the history breaks 29 and 51 by that one exit and its one repeated record, and nothing else. The harness now skips the half line, and still judges the exit.
- **Promise 65,** which the check doesn't exercise, is broken by [W61](bugs/W61-an-interrupted-append.md).
- **Promises 1 and 67, seed 108 on 3498403.** Three records of `/kept` were on no disk at the end. The evidence points to a race in the check, which notes where
  that file starts some seconds before it stops the nodes. The records were the whole oldest chunk of a file with a size rule of 6 MiB, and the final read returned them.
  The file's lease ended between that read and the stop. 6,688,080 bytes were left, and one chunk fewer would have been less than the rule keeps.
  No log records the trim, so this is an inference. The verdict stands. The code of retention allows that race, and `look_at_the_end` now lifts the rule before it looks.
  Seed 108 then broke nothing on 844e566. A seed doesn't fix the timing, so that agrees with the inference and doesn't prove it.

## The two passes on 8bb4695

Every probe and seeds 501 to 510 ran twice on the same binary, and both verdicts stand. In neither pass did a random run lose an acknowledged record, or read a wrong one.
In both, the same four cases failed as on 335fd04: `majority` is H23 (13), `third_loss` is L29 (26 and 70), `old_coordinators` is W21 (26), and `clone_in_a_pause` is L20 (73).

The first pass was starved of CPU by mistake. Its 17 clusters were started from one login, which the kernel's scheduler treats as one group, so together they got the share of a single build.
Its random runs made only 1 to 9 faults each. The second pass gave each run and each probe a group of its own, ran nine probes at once in place of twelve, and changed no limit or seed. It broke nothing else.
These broke only in the first:

- **Promises 29 and 51, seed 510.** A `tail --cursor` exited 1 after SIGTERM, and one record was given again. **That is a bug,** [W98](bugs/W98-a-stopped-tail-and-a-pause.md), since fixed: `tail` gave up on a pipe whose consumer paused for 2 s. A script showed the same with no fault.
- **Promises 28 and 29, seed 505.** One follower still lacked the last 25 records when its 45 s were up. It is restarted every few seconds, and was still advancing: its last read gave 93 records.
- **Promises 12 and 67, seed 503, and 67, seed 508.** Both had 500 appenders. In seed 503 the leaders lost their quorum 19 times, though only chunkservers were paused, and it recovered 8 s after other work left 12 of the cores.
  In seed 508 appends went on slowly, but every `stat` with a timeout of 1 s failed for 90 s, and the check's looks at `status` have only 2 s. Both became whole with no operator.
  That a lack of CPU is the whole cause is an inference. The known issue H44 is the nearest.
- **Promise 89, in `flood`.** The leader lost its quorum once during the flood, and no other probe's leader logged that. **The cause wasn't found.** Five more floods were tried, with the leader or the whole cluster on one core beside 3 to 30 busy loops.
  None caused an election, so there is no test of it. The known issue X10 admits that such a flood delays nodes' connections, but not that it causes an election.

Four probes were added to `sequels.py`, and all held in both passes. [49f3cdf-probes.txt](../testing/promises/verdicts/49f3cdf-probes.txt) has their run on a build before the fixes.

| Probe | Bug | Before the fixes |
|---|---|---|
| `broken_handshakes` | H73 | Broke 81, with waits of 5.8 s |
| `returning_disk` | L29 | Broke 70 and 76 |
| `deleted_quarantine` | H93 | `UNCHECKED`, since no replica was ever set aside |
| `busy_last` | W53 | **Held,** so it makes that bug's requests and faults but doesn't reproduce it |

No probe has W54's hostile writer, or the copies of an unsealed lease behind L69 and L87. `flood` greeted with wire version 8, and nodes answered in kind. `forged_record` copies a real frame's tag, so the commit mark needed no port.
`check/selftest.py` on the second history of seed 501 caught all 39 spoiled histories, and let the 3 allowed ones by.

## The probes added at ba7fb24

They make the requests and faults behind the known issues of c36d60f. [ba7fb24-probes.txt](../testing/promises/verdicts/ba7fb24-probes.txt) has first a run of all nine as they stand, at a load average of 120, and then the runs made while they were written.
[c36d60f-probes.txt](../testing/promises/verdicts/c36d60f-probes.txt) has such runs on the build before the fixes. Early drafts of `late_copies` and `late_resend` passed on that build or were `UNCHECKED`, and were mended until they failed there.
Seven runs that only served to debug those two drafts weren't kept.

| Probe | Bug | Broken on c36d60f | Broken on ba7fb24 |
|---|---|---|---|
| `zeroed_sector` | L26 | 26, 70 | none |
| `giving_up` | L30 | 4 | none |
| `late_resend` | W24 | 19 | none |
| `late_copies` | L3 | 44 | none |
| `lost_batch` | W18 | 55 | none |
| `two_gateways` | W17, W33 | 55, 58 | 58, which is W33 |
| `old_coordinators` | W21 | 26, in both cases | 26, if the other servers lose their power too. That is the open part of W21 |
| `third_loss` | L29, L26 | 26, 70 | 26 and 70, in both cases |
| `both_tables` | | not run | 67, 69 |

The system is at fault in each. Two of these were not among the README's known issues at ba7fb24, and have since been listed as L33 and H32:

- **Promises 26 and 70.** Two disks are wiped. The third has one zeroed sector in its last record, and one flipped bit in that record's parity. `cat` exits 0 with 19 of 20 acknowledged records, and `status` exits 0.
  [L26](bugs/L26-zeros-in-the-last-group.md) admits this under "What is left".
- **Promises 67 and 69.** One bit flips in both copies of the last commit group's table, on all three disks, and no frame is harmed. `cat` exits 3 with 19 of 20, and the seal waits for an operator.
  That is inside the noted limit of promise 69, which the list still counts.

In `late_resend`, a plain `cat` now keeps promise 19 by exiting 1, and gives the second copy that promise 35 speaks of only with `--allow-repeats`. No reader that streams can keep both, so the check allows that.
No probe has a clone that starts in an outage (L20), a late `forget` or `accept-loss`, an unreadable sector, or a flood of handshakes.

## The probes added at d4df55a

They are in `sequels.py`. [9aaa8ef-probes.txt](../testing/promises/verdicts/9aaa8ef-probes.txt) has the runs made while they were written, on the build before the fixes.

| Probe | Bug | Broken on 9aaa8ef | Broken on d4df55a |
|---|---|---|---|
| `lost_ends` | L33, L40, L54 | 26, 70 | 2 and 67, which is H76 |
| `retried_batches` | W33 | 58 | none |
| `last_across_seals`, `last_with_a_resend` | W49 | **none,** so they make its requests and faults but don't reproduce it | none |
| `silent_witnesses` | W56 | 75 | none |
| `accept_in_an_election` | W57 | 43 | none |
| `growing` | H66 | 12, 74 | none |
| `all_replaced` | H67 | 12, 28 | 12 and 28, and none on f594352 |
| `removed_member` | X14 | 86 | none |
| `clone_in_a_pause` | L20 | 73 | 73 |
| `stale_replica` | | none | none |

## The promises that the check doesn't exercise

These ran once on real processes of d4df55a: the Python tests on its release build, and the Rust tests on a development build.

| Promise | How | Result |
|---|---|---|
| 24 | The new `e2e/library.rs` drops every `Ack` and cancels `next`, while each node in turn is paused and killed | Held. An overloaded file beside others wasn't tried |
| 34, 63, 64 | `test_python_faults.py`, on a narrow and a wide file, through pauses and kills | Held |
| 65 | The tests of threads and Ctrl-C in `test_python.py`, and a loop of interrupted appends | **Broken:** W61. The marked case of W20 failed too |
| 66 | `test_children_forked_under_load_are_writers_of_their_own`, which has no faults | Held |
| 88 | `a_token_that_sends_another_writers_id_hides_none_of_its_records`, which has no faults | Held |
| 15 | Not checked | |

The check says that promise 89 held, but has no client that lies about its resends. The known issue X11 breaks that promise.

## Where `held` says less than it did

The counts here are from the runs on 3498403.

- **Promise 32.** `tail -n` and `last=` now nearly always refuse the busy wide file: in 21 of 21 tries with seed 101, and 33 of 36 with seed 108.
  The check allows that, so the rule `last` judges little but narrow files.
- **Promises 29 and 46.** A trim to a cursor keeps two minutes of records. It dropped nothing with seed 101, and the probe `duplicates` doesn't wait that long.
  It did drop chunks with seeds 102 and 108.
- **Promises 69 and 70.** The bit that is flipped beside the last frame now hits a table that has a second copy. No probe damaged both copies before `both_tables`.
  On ba7fb24 the bit was seen to be byte 84 of the first table, which has 96, so parity hasn't moved it. Parity had moved the aim of the random fault `rot`, which [was ported](replaced-tests.md#the-checks-random-rot-after-parity) before seeds 301 to 310.
- **Promise 90.** On 3498403, `flood` greeted with wire version 4 and outside TLS, so nodes read none of the garbage after the greeting. One extra run with version 5 also held, and had the same gap.
  Seed 201 sent version 5 inside TLS too, and the promise held.

`check/selftest.py` on the histories of seeds 101, 201 and 301 each time caught all 39 spoiled histories, and let the 3 allowed ones by.
