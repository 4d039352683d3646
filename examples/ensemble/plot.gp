# Draws surge.png and timeline.png from a run's --output folder. Usage: gnuplot -c plot.gp FOLDER
cd ARG1
set datafile separator ","
set terminal pngcairo size 900,400 font "sans,10"
set tics nomirror out
km_per_cell = 3

set output "surge.png"
stats "surge.csv" matrix nooutput
width_km = STATS_size_x * km_per_cell
set multiplot layout 1,2
set title "Highest water in the worst member (m)"
set xlabel "km east"
set ylabel "km north"
set palette maxcolors 32 defined (0 "#0b2a5b", 1 "#2a7fb8", 2 "#8fd3c7", 3 "#fee08b", 4 "#d7301f")
set object 1 rectangle from graph 0,0 to graph 1,1 behind fillcolor "#cbbf9f" fillstyle solid
plot [0:width_km] [0:STATS_size_y * km_per_cell] "surge.csv" matrix \
  using (($1 + 0.5) * km_per_cell):(($2 + 0.5) * km_per_cell):($3 < 0 ? NaN : $3) \
  with image notitle
unset object 1
set title "Highest water along the coast"
set ylabel "m"
set border 3
set key bottom right
east(gauge) = (gauge + 0.5) * width_km / 32
plot [0:width_km] [0:*] \
  "coast.csv" skip 1 using (east($1)):3 with lines lw 2 lc "#d7301f" title "worst of all members", \
  "" skip 1 using (east($1)):2 with lines lw 2 lc "#2a7fb8" title "mean"
unset multiplot

set output "timeline.png"
unset title
set key at graph 1, 1.1 right horizontal
set tmargin 3
set xlabel "seconds"
set ylabel "steps a second that count"
set offsets 0, 0, graph 0.1, 0
plot [0:*] [0:*] "timeline.csv" skip 1 using 1:2 with steps lw 2 lc "#2a7fb8" notitle, \
  "" skip 1 using 1:($4 > 0 ? $2 : NaN) with points pt 2 ps 1.5 lw 2 lc "#d7301f" \
    title "a team resumes from its save", \
  "" skip 1 using 1:($5 > 0 ? $2 : NaN) with points pt 6 ps 2 lw 2 lc "#444444" \
    title "a reclaimed lock is repaired"
