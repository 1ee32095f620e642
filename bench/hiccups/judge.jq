# Takes a run's report, and $used: each second's totals of the tight machines. It is judged over $from to $to.
def rates($first; $last): [[$used[$first], $used[$last]] | transpose[] | (.[1] - .[0]) / ($last - $first)];
def pictures($first; $last):
  [.machines.each[].by_second | (.pictures // [])[$first - .from_s:$last - .from_s][]] | (add // 0) / ($last - $first);
def rounded: . * 100 | round / 100;

{
  use_ratio: ((rates($from; $to) | add) / (rates(2; 6) | add) | rounded),
  picture_share: (pictures($from; $to) / pictures(2; 6) | rounded),
  broken: (.promises // {} | map_values(.violations | select(. > 0))),
  votes_unanswered,
  busiest_use: [range(6; $to) | rates(.; . + 1) | max / $capacity | rounded]
}
| {($case): ({healed: (.use_ratio <= 1.3 and .picture_share >= 0.98 and .broken == {} and .votes_unanswered == 0)} + .)}
