import tessel


@tessel.task
def apply(scheme, temperature: float) -> float:
    return scheme(temperature)


def main() -> None:
    def melt(temperature: float) -> float:
        return 3 * max(temperature, 0.0)

    @tessel.task
    def choose():
        return melt

    scheme = choose()
    print(tessel.sync([apply(scheme, temperature) for temperature in range(12)]))


main()
