# A pair that never connected held its calls for 51 s

**Found by** a tester (a model), with `--expel-after` at its default of 30 s.

Such a pair is complained of after 28 s, but `Stalls::pairs` dated every complaint back by 8 s. Since `8de081a1` a complaint says which kind it is, and the trials still get 2 s after it. It costs nothing.

The test is `cases/machines/never_connected`.
