shipped-while-charging: charging[$order]@payments AND shipping[$order]@depot
