# Draws the choices of docs/performance.md, beside those of releases 0.3.0 and 0.2.0.
#
#     gnuplot benches/cost.gnuplot > docs/images/cost.png
$lists << END
201 45 "Default"
39.7 47 "Light"
78 123 "400 Mbit/s"
17.6 52 "ε = 1"
11.9 185 "400 Mbit/s, dozing"
END
$groups << END
201 23 "Default"
39.7 25 "Light"
78 65 "400 Mbit/s"
11.9 207 "400 Mbit/s, dozing"
END
$last_lists << END
201 51
38 54
75 145
11 185
19 57
END
$last_groups << END
201 25
38 28
75 73
END
$old << END
238 65 "Default"
134 121 "Pace 7"
40 73 "Light"
26 78 "ε = 1"
END
set terminal pngcairo size 900,460 font "sans,11"
set grid
set logscale x
set xtics (10, 20, 50, 100, 200)
set xrange [8:400]
set yrange [0:230]
set xlabel "A phone's data on a quiet day, MB"
set ylabel "Citywide p99, seconds"
plot $lists using 1:2:3 with labels left offset 1,0 point pt 7 lc "#1d4e73" title "Lists", \
     $groups using 1:2:3 with labels left offset 1,0 point pt 5 lc "#c77700" title "Standing groups", \
     $last_lists with points pt 6 lc "#1d4e73" title "Release 0.3.0, lists", \
     $last_groups with points pt 4 lc "#c77700" title "Release 0.3.0, standing groups", \
     $old using 1:2:3 with labels left offset 1,0 tc "#777777" point pt 8 lc "#777777" title "Release 0.2.0"
